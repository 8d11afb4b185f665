# The upgrade from `be7120f` dropped owed present values

**Found by** an independent tester (a model), on the fixes.

**How it showed.** A total that was owed a value through two deploys began without it, if the plan had been in a checkpoint.

**Cause.** [The last fix to such debts](second-deploy-resets-fold.md) changed how a plan is stored, and ignored the earlier fields.

**Fix.** `handover.Decode` turns them into debts, in a plan that has them. That build kept no earlier program, so a value that would pass a component which it had rewired is still not given.

**Cost.** None.

**Test.** `TestAPlanOfTheFirstBuildsOfFormat3KeepsWhatItOwes`, which fails without the fix.

**No release has the rest.** `be7120f` lies between the releases `e2db8f3`, which stores no debts, and `5e5ee99`, which stores them with their programs. So only data of an unreleased build can lack the value of a rewired component.
