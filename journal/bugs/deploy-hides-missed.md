# Any deploy wiped out `missed`

**Found by** an independent tester (a model), on clients.

**How it showed.** An output with `keep = 5` got 20 values. After an unrelated deploy its reader got the last five, and no word of the others.

**Cause.** A deploy moved the acknowledged mark past what `keep` had dropped.

**Fix.** From format 3 on it records those as dropped, and leaves the mark.

**Cost.** None.

**Test.** `TestADeployLeavesWhatKeepDroppedAsMissed`, which fails with the old rule put back.
