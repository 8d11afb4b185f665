# `remove` handed a Body to a host whose log was damaged

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** Four bytes went bad in a running standby's log. The lone holder was removed and deleted its copy. At its next start the heir set its store aside, and the Body was lost.

**Cause.** [The heir read back](heir-with-damaged-state.md) only keys and values. A start also checks every frame of the log, trimmed or of another Body.

**Fix.** The heir reads those frames too, while commits go on. A damaged one is refilled first.

**Cost.** Each handover to a single holder reads that host's whole log once.

**Test.** `TestThreeHoldersShrinkOnlyToOneWithASoundLog`, which failed before, `TestAProofFindsDamageInAnyFrame` and `TestAProofPassesALogThatIsBeingWrittenAndTrimmed`.
