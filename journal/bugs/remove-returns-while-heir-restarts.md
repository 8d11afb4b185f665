# `remove` returned early if the new host restarted during its copy

**Found by** an independent tester (a model), on the core.

**How it showed.** "Removed c." came with the copy at 4 of 21 MB, while the Body survived no loss.

**Cause.** A removal waited only for new holders that were in touch.

**Fix.** It also waits for one that left before it had the data, until that counts as lost, after 10 s. A new leader does so for any holder that the last found unfit or had away.
If the heir stays away, the removal ends, and the command says so and exits 1.

**What lost.** Waiting for ever would let a dead heir keep a stolen device in the Body.

**Cost.** A removal can take 10 s longer.

**Test.** `TestAnHeirThatRestartsDuringItsCopyIsAwaitedUntilItIsLost` and `TestANewLeaderAwaitsAnHeirThatTheLastFoundUnfit`, which failed before, and `TestARemovalFailsOnlyForANewHolderThatIsAway`.

**A second fix.** The check for a lost heir was at first the command's own, so through the API or the Go client such a removal was a plain success. It is now part of the API's answer, which fails with the heir's name.
That also covers a command whose own access ended, and saves the command two requests. The failure does not list the tokens that ended. `TestTheAPISaysThatARemovalHasLostItsHeir` failed before.
