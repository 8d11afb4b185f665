# `remove` handed a Body to a standby whose state was damaged

**Found by** an independent tester (a model), on the core.

**How it showed.** Four bytes went bad, unread, on a lone holder's standby. `remove` succeeded, and the old holder deleted its copy. The heir then met the damage, and the Body was lost.

**Cause.** A change of holders proved only large values. State is checked only as it is read.

**Fix.** A lone holder's heir makes a checkpoint and reads all of it, [before the change begins](remove-wedges-in-joint-state.md). A damaged one is refilled first.

**Cost.** That handover waits for one reading of the Body's state.

**Test.** `TestALoneHolderHandsOverOnlyToASoundState`, which failed in 6 of 7 runs without the fix.
