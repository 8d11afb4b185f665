# The upgrade sometimes waited for good for a holder that was up

**Found by** an independent tester (a model), on the upgrade.

**How it showed.** In 2 or 3 of 100 plain upgrades from `e2db8f3`, all three hosts ran and `status` said that the upgrade waited for one of them.

**Cause.** A repeated probe carried the last commit to a follower that dropped it, and Raft took it for told. Any further entry would have mended that, but the upgrade appends none until all have applied the log.

**Fix.** A leader sends heartbeats until the rules record.

**Cost.** None.

**Test.** `TestALeaderKeepsTellingItsCommitUntilTheUpgradeIsDone`, and the tester's loop of real upgrades.
