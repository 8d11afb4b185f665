# One key whose value failed took away the present values of all keys

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A keyed `changed` had three rooms, and a map behind it divided by one room's 0. A new output got no room, and a new gate stayed shut, without a report. A new sum started from nothing.

**Cause.** A component takes all its present values in one call. `Primer.feed` stopped at the first failure, and the call was undone whole.

**Fix.** Each key's value runs in an `attempt`, which holds back its emissions and state until it has succeeded, and puts its timers back if it fails. The other keys go on. The failures of one call make one report, with their number and the first of them, since a report for each could pass the limit of a call. A kept component that fails while its present value is worked out reports nothing, because it did so when the value first came.

A panic, or a value past a limit, still fails the whole call, and is reported.

**Cost.** What a key's present value leads to is copied once more, during a deploy only.

**Test.** `TestAKeyThatFailsLeavesThePresentValuesOfTheOthers`, which failed before.
