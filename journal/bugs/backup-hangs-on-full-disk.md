# `backup` hung on a holder with a few MiB free

**Found by** an independent tester (a model), on the fixes.

**How it showed.** With 1 to 5 MiB free on the holder, a backup to another disk gave up after 30 s, and blamed the network.

**Cause.** A backup is an image of a checkpoint, and one that does not fit is put off for as long as the disk stays so.

**Fix.** The backup is then made as `recover` makes its image: the log is replayed over the last checkpoint, in memory.

**Cost.** For that while the host holds what it has not checkpointed twice.

**Test.** `TestABackupNeedsNoRoomForACheckpoint`, which failed before.
