# A shutdown amid a change of holders left no farewell

**Found by** an independent tester (a model), on disks and households.

**How it showed.** A server shut down just as a standby took a sleeper's seat. After its reboot, three running members waited for the sleeper.

**Cause.** A [farewell](../farewell.md) needs three settled holders, and the stop did not wait for those. The leader could also begin a change that needed a holder which had said that it was stopping.

**Fix.** A stop gives a change a second to end, and a leader begins none that needs a stopping holder.

**What is left.** A change that takes longer, as when it waits for large values, still leaves no farewell.

**Cost.** A stop amid a change takes up to a second more.

**Test.** `TestNoSwapBeginsThatNeedsAHolderWhichIsStopping` and `TestAShutdownAmidASwapLeavesAFarewell`.
