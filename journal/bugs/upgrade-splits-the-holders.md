# The upgrade left the holders with different states

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Three holders of format 1 were backed up, stopped and started on format 2, as the changelog said. A fold then counted
`19, 20, 11, 12`, a delay never emitted five saved values, and after a rolling restart an at-most-once effect did 13 actions again. If a deploy came between,
the restart ended in "two histories". `health` passed throughout. The only sign was a line in the log, that a committed record had been rejected.

**Cause.** Format 2 added `Metadata.Steps`, and each step names the count that it builds on. A checkpoint of format 1 has no count, so each holder
began at 0 from its own checkpoint, and counted the old steps that it replayed after that. `backup` forces a checkpoint on one holder, so the documented steps made it certain.
A holder whose count was not the leader's rejected every step, and went on voting, serving runners and standing for election.

**Fix.** A chain record now switches a Body to format 3's rules, and sets the count to 0 on every replica at the same place in the log. Records before it are
judged as format 2 judged them, faults included. Bodies that are split already are compared and repaired first. Any later difference stops the holder that has it.
[Holders that differ](../accord.md) has the design.

**What failed.** Two smaller fixes were ruled out before this one. Not counting the steps of format 1 changes the verdict on steps that format 2 has already written,
and in a trial a sound Body of one holder then delivered an acknowledged value again. Ignoring a step's count lets a stale ledger apply relative counts to the wrong values.

**Cost.** One more upgrade with all hosts stopped. From format 2, the Body starts only once every holder has answered, or the owner has vouched.

**Test.** `TestHoldersOfEveryReleaseAgreeAfterTheUpgrade` runs folders that the released binaries wrote, with each holder leading in turn. Its archive `split` has two of three holders stale.
`TestTheUpgradeWaitsForAHolderThatMayHaveComeFurther` and `TestHoldersThatEachLackSomethingStopUntilOneIsRecovered` cover the other outcomes.
