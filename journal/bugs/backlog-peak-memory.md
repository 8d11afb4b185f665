# Working off a backlog could take a host past 128 MiB

**Found by** `TestAHostStaysSmallWhateverWaitsForIt`, which failed once on a busy machine, at 135 MiB.

**How it showed.** On that machine the peak was 92 to 144 MiB in 24 runs of `be7120f` and later builds, and over the limit in 4.

**Cause.** A heap profile at the peak had 26 of 62 MB in pooled buffers of up to 4 MiB, which count as live. The collector then allowed half as much again.

**Fix.** Only buffers of up to 1 MiB are pooled, and the least room for garbage is a quarter of the heap. The peak was then 89 to 129 MiB in 20 runs, four at a time on the busy machine, and over the limit in one.

**What failed.** The smaller pool alone left peaks of up to 154 MiB, and the collector's change alone moved the mean less. A starved host can still pass the limit.

**Cost.** A host whose heap is mostly large values collects twice as often. The highest rate [fell by 14%](../figures.md#the-same-at-6c00d11), most likely through this.
