# Three holders shrank to the one whose state was damaged

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** Four bytes went bad, unread, on one of three holders. The other two were removed with `--shrink` and deleted their copies. The last then met the damage, and the Body was lost.

**Cause.** [An heir read its state](heir-with-damaged-state.md) only if there was one old holder.

**Fix.** Every replica also reads its copy when a holder leaves and one may be left. The change begins once the one that is to stay has done so.

**What lost.** Waiting for that when the leaving holder has been gone for 10 s. No copy that can be read is deleted then.

**Cost.** A shrink waits for one reading of the Body's state.

**Test.** `TestThreeHoldersShrinkOnlyToOneWithASoundLog`, which failed before.
