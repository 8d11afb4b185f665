# One reader of a join kept a present value from another

**Found by** an independent tester (a model). `776ca872` has it too.

**How it showed.** A siren and a panel read a join, and the panel also reads a variable. A deploy connects that variable to the join. The siren gets nothing until the variable next changes, and the deploy does not say so.

**Cause.** A kept component emits a present value only if nothing behind it has heard that source (`findHeard` in `handover/plan.go`). Its stream goes to all its readers, so the panel would otherwise get the value twice.

**Fix.** The join stays silent, and the plan notes what it has withheld. Each kept reader that lacks the value works it out through the join's new connection alone, and through any further components without state (`handover/withheld.go`).
The plan lists the sources for each reader, since two readers can each have heard another of two new sources. This needs a deploy at version 5.

Emitting if any reader lacks the value would repeat an action for the others, so that was not built.

**Cost.** The plan of such a deploy is a little larger. A `random` on the way is drawn for each reader by itself, as it is for new readers.

**A shared state.** A component with state or timers that both readers share withholds the value from both. Commit `afbfa74c` had it emit a present value that any of its readers lacked, and passed the marked test.
But a lock that had already acted on the value then acted again at the deploy, which is worse, so it was undone. `TestASharedStateDoesNotRepeatAPresentValueForAReaderThatHasHeard` guards that.
Its readers cannot work out what it would emit while values are on their way to its state, or while it waits. So the deploy now asks, and names the first reader on each path that goes without (`handover/unserved.go`). It asks even if that source has yet to have a value.

**Tests.** `TestAReaderOfAJoinGetsAPresentValueThatAnotherHasHeard` failed before, and the rest of `runner/presents_heard_test.go` covers slots, two sources and absences.
`TestADeployNamesAReaderThatASharedStateKeepsFromAPresentValue` failed before, in the four cases that ask.

## Older values that are stuck

An independent tester (a model), on this fix, showed that the withheld value overtook older ones that were stuck in front of the join, so that a heater ended on the older value.

**Cause.** Only values on different connections waited for each other. The reader has the present value in hand, and the stuck ones come by the same connection.

**Fix.** The leader's answer has a wait for present values alone (`stall/withheld.go`), which `status` shows. It holds while something older is stuck at the join or behind it. No value waits for it, so a siren goes on.
A newer value that was [marked as passing](join-and-bypass-swap.md) could also slip in ahead of a present one, and now stops there.

**Cost.** Each answer has one more byte for each connection.

**Tests.** `TestAWithheldValueFollowsOlderOnesThatAreStuckInFrontOfTheJoin` and `TestAWithheldValueHasThePlaceThatTheJoinWouldHaveGivenIt` failed before. On three real hosts the order was then right too, with the leader killed during the wait.

**What that fix broke.** An independent tester (a model) also connected a second variable straight to the reader. If that emitted during the wait, the withheld value was lost, since a reader takes all of a deploy's present values in one call.
The withheld value is now taken in that call. `TestAWithheldValueOutlastsAValueOfAnotherNewSource` failed before.

It then passes the stuck values, as it did before the fix. So a deploy that would leave a reader with a withheld value and another one waits up to 3 s for the values on the way to that reader, and then asks.
`TestADeployAsksBeforeAnotherNewSourceCouldTakeAWithheldValuePastStuckOnes` failed before, for one deploy and for two. A call for each connection would need no question, but a new form of saved debt, and was not tried.
