# A hole in an output's backlog passed for expiry

**How it showed.** With one stored chunk deleted, `Read` skipped it without an error, and `Outlived` gave it up, though the output had no `keep`. The leader
would then have dropped it on the sound holders too. It takes a store that loses a key silently, and was shown only in a unit test.

**Cause.** Until format 3 each replica expired values by itself, so a missing value was tolerated in every outbox, for good.

**Fix.** Opening a checkpoint of format 3 or earlier notes where each stream stood. A hole is tolerated only up to there, and is otherwise damage, so the replica is
refilled. Going by the Body's rules would not do: a Body under format 3 can still hold the holes that format 2 left.

**Cost.** One comparison for each chunk that is read from the disk.

**Test.** `TestAHoleInAnOutputsBacklogIsDamageAndNotExpiry`.
