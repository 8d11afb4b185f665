# On a cramped disk, a checkpoint that would have fitted was put off for good

**Found by** the simulator, as soon as its disks told the core how much was free. They are 512 times smaller than real ones, so each stored byte counts for 512 (`Tuning.DiskScale`).

**How it showed.** In 4 of 200 seeds of `disks-fill-deploy`. The log was never trimmed, so a Body went on refusing values after its backlog had gone, and one disk was filled to the last byte. It was not tried on real disks.

**Cause.** The size of a checkpoint was taken to be all that the ledger held in memory. That includes every earlier value of a key, and up to 1 MiB for each watched stream. Only a checkpoint lets go of the first, so the estimate could only grow.

**Fix.** When that estimate does not fit, the replica measures what it would write. No seed of the 200 fails.

**Cost.** One pass over the changes for each such checkpoint, and one a second while it is put off.

**Test.** Those four seeds, in `TestSeedsThatOnceFailed`, and `TestAKeyThatIsOverwrittenCountsOnceTowardACheckpoint`.
