# The page took the focus during typing

**Found by** an independent tester (a model), on the page.

**How it showed.** 19.5 was typed while timers came and went, and 19 was saved.

**Cause.** All cards were taken out and put back whenever one came or went.

**Fix.** Cards are added and removed one by one, and the one with the focus is never moved.

**Test.** `TestADeployTakesNothingFromAFieldAndRedirectsNoValue`, which failed before.
