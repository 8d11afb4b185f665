# Two seeds of edits give another result where values waited (open)

**Found by** [the simulator's story of edits](../edits-under-test.md), in 2 of the seeds 500,001 to 510,000. An earlier 10,000 had passed.

**How it shows.** In seed 508342 an output's last two values are 50 and 53, where a Body in which nothing waited gives 51 and 54. In seed 508492 one action has 28 in place of 29. Both have renames, and deploys that come within 100 ms of each other. Both also fail on `c2b95e2a`.

**Cause.** It has not been traced, so the fault may be the product's or the judge's. No fix has been tried.

**Test.** `TestEditsInQuickSuccessionLeaveWaitingResultsAlone` is marked to fail, and plays both seeds.
