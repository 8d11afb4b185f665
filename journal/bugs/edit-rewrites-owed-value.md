# An edit rewrote a present value that was still owed

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A total's output had shown 10, and 20 was queued. The map before it was edited, and the total went to 1020.

**Cause.** An earlier picture ran each component as edited, where it fitted, while awake readers and queued values had gone by the old one.

**Fix.** It runs its own program whole. The code that matched components up is gone.

**Cost.** A mistake that a second deploy mends still acts once, as it would have on a host that was awake.

**Test.** `TestAnEditDoesNotRewriteAValueThatIsOwed`, which failed before.
