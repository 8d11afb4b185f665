# A clean stop destroyed the store of a drive that had dropped out

**Found by** an independent tester (a model), on disks.

**How it showed.** The drive under `data` was unmounted and came back whole. After a restart the host said that log, state and manifest were not from one store, and a Body of one holder was gone.

**Cause.** The host founded a new store in the bare mount point. The drive then covered it, and the stop wrote the empty store's manifest over the real one, since a store went by its path.

**Fix.** A store checks that its path still leads to its own folder before it changes any name there. A host that has had a store founds none in its place, but waits for the files and says so.

**Cost.** One `stat` for each file that is created, renamed or removed. A folder that was emptied under a running host needs a restart.

**Test.** `TestAStoreNeverTouchesAnotherThatHasTakenItsPath` and `TestAStoreThatDropsOutIsAwaited`.
