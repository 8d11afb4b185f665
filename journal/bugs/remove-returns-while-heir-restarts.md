# `remove` returned early if the new host restarted during its copy

**Found by** an independent tester (a model), on the core.

**How it showed.** "Removed c." came with the copy at 4 of 21 MB, while the Body survived no loss.

**Cause.** A removal waited only for new holders that were in touch.

**Fix.** It also waits for one that left before it had the data, until that counts as lost, after 10 s.

**What lost.** Waiting for ever would let a dead heir keep a stolen device in the Body.

**Cost.** A removal can take 10 s longer. After a longer absence, or one that spans an election, it ends, and `status` shows the holder as away.

**Test.** `TestAnHeirThatRestartsDuringItsCopyIsAwaitedUntilItIsLost`, which failed before.
