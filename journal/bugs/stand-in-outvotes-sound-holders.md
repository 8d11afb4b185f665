# A stand-in with a copy of a wrong leader outvotes sound holders

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** The leader's state was altered under a valid checksum, as bad memory could do, and one sound holder was stopped. A fourth member stood in. Both sound holders were then overruled, and the wrong state stayed. Each kept its own as `data/kept-*.backup`.

**Cause.** A new holder is filled from the leader, and [the comparison of contents](holders-differ-unnoticed.md) counts it as a second witness.

**What was done.** The [stand-in after 10 s](laptops-take-the-majority.md) was undone, so this takes an absence of five minutes again.

**Still open.** A replica would have to remember whose copy it began as, and not count as a second witness for a stretch that had not been compared by then. That has not been tried.
Asking nobody to stand in during a dispute would cover only the differences that had been found already, and would leave a Body whose third holder is dead without a spare.

**Test.** `TestAStandInDoesNotDecideADisputeForTheLeaderThatFilledIt` is marked to fail.
