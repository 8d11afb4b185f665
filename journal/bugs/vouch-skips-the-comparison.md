# After `vouch`, the upgrade's next leader compared nothing

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A split Body was upgraded with one wrong holder away. After `vouch` the right holder took the lead, opened without overruling the others, and the Body stopped for good.

**Cause.** A vouch excused every holder whose state had not been heard, and a new leader has heard nobody's at its own index. A wrong holder could have opened so too.

**Fix.** It excuses only those that were out of reach when it was given, and still are.

**Cost.** It left out [a holder that runs but cannot answer](upgrade-waits-for-unfit-holder.md).

**Test.** `TestAVouchExcusesOnlyThoseOutOfReach`.
