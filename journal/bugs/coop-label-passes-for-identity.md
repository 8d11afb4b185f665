# A label could pass for an identity

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** A label `body` passed for an identity in `--select`.

**Cause.** Either could match.

**Fix.** Only the identity does, and an empty one is refused.

**Cost.** None known.

**Test.** `TestALabelCannotPassForAnIdentity`.
