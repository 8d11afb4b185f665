# `remove` returned early if the new host restarted during its copy

**Found by** an independent tester (a model), on the core.

**How it showed.** "Removed c." came with the copy at 4 of 21 MB, while the Body survived no loss.

**Cause.** A removal waited only for new holders that were in touch.

**Fix.** It also waits for one that left before it had the data, until that counts as lost, after 10 s. A new leader does so for any holder that the last found unfit or had away.
If the heir stays away, the removal ends, and the command says so and exits 1.

**What lost.** Waiting for ever would let a dead heir keep a stolen device in the Body.

**Cost.** A removal can take 10 s longer. The command asks for the status before and after. The API, and a command whose own access ended, report only the removal.

**Test.** `TestAnHeirThatRestartsDuringItsCopyIsAwaitedUntilItIsLost` and `TestANewLeaderAwaitsAnHeirThatTheLastFoundUnfit`, which failed before, and `TestARemovalFailsOnlyForANewHolderThatIsAway`.

**Still open.** The check for a lost heir is the command's own. Through the API or the Go client, a removal whose heir has been away for 10 s is a plain success, though the Body may survive no loss.
`status` shows it. `TestTheAPISaysThatARemovalHasLostItsHeir` is marked.
