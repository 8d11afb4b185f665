# A sealed copy could not be had once the holder's disk had moved

**Found by** an independent tester (a model), on real hosts.

**How it showed.** The home was gone, and the co-op's disk went into other hardware, or its folder was copied. `backup` said that the host had no sealed copy.

**Cause.** A replica that may not vote loads nothing, and `backup` asked only the loaded replica.

**Fix.** Reading needs no standing. If no blind replica is at work, the host reads the copy straight from the store (`replica.SalvageSealed`), as `recover` does for a holder at home.

**During a refill.** If the home lives, such a disk starts over. At first that emptied its log, so the copy went back to its last base. The refill's base then came ahead of its large state, since the leader took it for a first one, and the simulator restored no page at all.

From version 7 the old log stays on the disk, unseen by Raft, until the new base resets it. The replica tells the leader that it has inherited a copy, and the base then waits for its blobs like any later one.
Before version 7 it still starts empty, since `78350ae1` would take those entries for damage.

**Cost.** The refill needs room beside the old log too, and its base starts only once the large state has arrived.

**Tests.** `TestACopyOfTheCoopsFolderGivesTheSealedCopy` and `TestABlindReplicaThatStartsOverGivesItsLastBase`. For the refill, `TestABlindReplicaThatStartsOverGivesItsLogToo` was marked to fail, and `TestAMovedDiskStaysWholeWhileItIsRefilled` failed with the log alone kept.

**Moved and upgraded at once.** Another tester moved a folder of `78350ae1` to a Body that had reached version 7. The disk's own outline was of version 6, so it did not say that it had a copy, and the refill's base replaced that before its program had come.
It now says so by the leader's version. `TestADiskThatWasMovedAtVersion6SaysThatItHasACopyOnceTheVersionHasRisen` failed before.
