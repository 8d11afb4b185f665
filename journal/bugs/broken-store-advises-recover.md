# A wait for a holder with a broken store advised `recover`

**Found by** a tester (a model), as a suspicion that the wait never ends.

**How it showed.** After a power cut, one of three stores did not open. The others waited for it, as they must, since it may know better. `status` gave the right reason, but advised `recover`.

**Cause.** The advice to vouch was given only for holders that are away.

**Fix.** It says to mend that disk or to vouch. Either ends the wait.

**Cost.** None.

**Test.** `TestAWaitForAHolderWhoseStoreIsBrokenNamesItsEnd`, which failed before.
