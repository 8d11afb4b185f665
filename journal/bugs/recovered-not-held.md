# A deploy to a recovered Body acted beside the living one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The backup's program had no effect, so the Body was not held. In a drill, today's program was deployed, and acted at once.

**Cause.** The hold was decided once, from the program in the backup.

**Fix.** Every recovered Body remembers that it has not been released, and the first deploy with a source or effect holds it. `release` also ends that.

**What failed.** Holding every recovered Body would fail `health` where there is nothing to hold.

**Cost.** An owner who skipped `release` meets the hold at that deploy.

**Test.** `TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt`, which failed before.
