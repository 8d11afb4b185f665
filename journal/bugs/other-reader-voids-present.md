# One reader of a join kept a present value from another

**Found by** an independent tester (a model). `776ca872` has it too.

**How it showed.** A siren and a panel read a join, and the panel also reads a variable. A deploy connects that variable to the join. The siren gets nothing until the variable next changes, and the deploy does not say so.

**Cause.** A kept component emits a present value only if nothing behind it has heard that source (`findHeard` in `handover/plan.go`). Its stream goes to all its readers, so the panel would otherwise get the value twice.

**Fix.** The join stays silent, and the plan notes what it has withheld. Each kept reader that lacks the value works it out through the join's new connection alone, and through any further components without state (`handover/withheld.go`).
The plan lists the sources for each reader, since two readers can each have heard another of two new sources. This needs a deploy at version 5.

Emitting if any reader lacks the value would repeat an action for the others, so that was not built.

**Cost.** The plan of such a deploy is a little larger. A `random` on the way is drawn for each reader by itself, as it is for new readers.

**Still open.** A component with state or timers that both readers share still withholds the value from both. If it emitted, the panel would act twice. Its readers cannot work out what it would emit while values are on their way to its state. That was only argued.

An independent tester (a model), on this fix, showed that the withheld value overtakes older ones that are stuck in front of the join, so that a heater ends on the older value.
We kept the fix. Without it that heater ends on the same value, and also does so when nothing is stuck. No fix has been tried for the order, and `TestAWithheldValueFollowsOlderOnesThatAreStuckInFrontOfTheJoin` is marked to fail.

**Tests.** `TestAReaderOfAJoinGetsAPresentValueThatAnotherHasHeard` failed before, and the rest of `runner/presents_heard_test.go` covers slots, two sources and absences.
`TestAReaderGetsAPresentValueThroughAStateThatItSharesWithOneThatHasHeard` is marked to fail.
