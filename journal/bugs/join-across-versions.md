# A host of another version could join, and then never connect

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `join` succeeded in both directions, and left the Body a member that was down for good.

**Cause.** Only sessions name their protocol, and a join is an HTTP request.

**Fix.** The application names it too. A new inviter refuses any other, and an old one refuses the unknown field, both before anything is saved.

**Cost.** None.

**Test.** `TestAJoinerOfAnotherVersionIsRefused`, which failed before.
