# Working off a backlog could take a host past 128 MiB

**Found by** `TestAHostStaysSmallWhateverWaitsForIt`, which failed once on a busy machine, at 135 MiB.

**How it showed.** On that machine the peak was 92 to 144 MiB in 24 runs of `be7120f` and later builds, and over the limit in 4.

**Cause.** A runner could have 8 MiB of steps unsaved, and a slow disk or a starved leader widened its window to that. The leader holds each of those bytes in about five copies: as received, joined, packed, in Raft, and on the way to the log.
Heap profiles at the peak had about 30 MB of them, beside a checkpoint's.

**Fix.** A runner's window is at most 2 MiB, and more only as distance needs it, up to 8 MiB at round trips of 150 ms. With five runs at a time on three cores, the peak was 83 to 106 MiB in 20 runs, against 92 to 110.
With 150 ms added to each sync it was 86 and 93 MiB, against 105 and 113. Neither build passed the limit in these runs.

**What failed.** Pooling only buffers of up to 1 MiB, with a collector that ran twice as often, left one run in 20 over the limit, and [probably cost 14% of the highest rate](../figures.md#the-same-at-6c00d11). Both are undone.
Smaller steps on top of the fix gained nothing.

**What is left.** A checkpoint holds what it writes in three copies. It grows with the backlog that came during the last one, up to 64 MiB of log.

**Cost.** Nearby, a runner saves at most 2 MiB for each commit, which matters only on slow disks.

**Test.** `TestAHostStaysSmallWhateverWaitsForIt`, unchanged, and `TestOnlyDistanceEarnsARunnerMoreThanAQuarterOfTheRoom`.
