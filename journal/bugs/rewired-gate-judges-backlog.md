# A rewired `gate` judged its backlog by the new source

**Found by** an independent tester (a model), on the core, by reading. The test confirmed it.

**How it showed.** A door's value waits for a gate whose `by` is false. A deploy connects `by` to a variable that is true, and the value passes. Had the gate's host been awake, it would not have.

**Cause.** The latest value [goes with its source](gate-keeps-old-by.md), so the deploy drops the gate's state, and the gate starts from present values.

**Fix.** A deploy that gives a slot another source [waits, or asks](deploy-joins-backlog.md), while values are on their way to its component. That holds for a `combine` and a Go kind too.

**What failed.** Letting the gate take its backlog [before its present values](present-value-overtakes.md) was built, and changed nothing, since the old value is gone by then.
Without any value the gate would drop the backlog, real alarms included. Keeping the old one needs state that outlives the deploy which discards it, and the values that waited on the removed connection too.

**Test.** `TestValuesThatWaitedAreJudgedByWhatAGateReadBeforeItWasRewired`, which fails without the fix.
