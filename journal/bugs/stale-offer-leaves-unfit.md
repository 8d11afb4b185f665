# A stale offer of a copy left a holder unfit for good

**Found by** the simulator, once every run had to end with all replicas fit.

**How it showed.** In `old-line`, a restarted holder was given again the pages of a copy that it had long had. It followed the log, but never counted toward the losses survived. That failed 109 of 300 seeds.

**Cause.** It waited for that copy until the term ended.

**Fix.** A log that has grown since the last page shows that no copy is under way.

**Cost.** None.

**Test.** Seeds of `old-line` in `TestSeedsThatOnceFailed`.
