# After a deploy, the send form had another target

**Found by** an independent tester (a model), on the page.

**How it showed.** The chosen input was renamed. The form went to the first input and its default value, and sent that.

**Cause.** A list whose chosen entry goes shows its first.

**Fix.** If the chosen input goes or changes its type, the form has no target and says why. A card's list of choices also starts with none picked. Following the rename lost: `renamed_from` may be old, and a rollback has none.

**Test.** `TestADeployTakesNothingFromAFieldAndRedirectsNoValue`, which failed before.
