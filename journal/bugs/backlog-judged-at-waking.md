# `during` sorted a backlog by the time of waking

**Found by** an independent tester (a model), on live edits and time.

**How it showed.** A door opened at 21:59:46 while the host of a `during` from 22:00 slept. At 22:00:03 it was passed as an opening by night.

**Cause.** `Context.Now` was the time of the round. Every wait and every `now` had the same mistake: a door that was open for an hour of a backlog
gave no warning, since both values were taken in one instant.

**Fix.** A built-in component sees the time of its value's origin. [Order](../order.md) has the design and what it cost.

**What failed.** At first a unit's clock was only in memory. `TestAnyRunMatchesSequentialEvaluation` then failed for 10 of 100 seeds: after a plan,
`now` could go back, and timers left in another order. It is now saved with the steps of the components that can have that.

**Cost.** A backlog comes out of a `rate_limit` or a plain `delay` at once, as it would from an effect that was away. `spacing` still goes by the
present.

**Test.** `TestRunsGiveWhatTheTestCommandDoes`, whose programs use `during` and `now`, failed for 49 of 50 seeds across an outage.
`TestATimerDoesNotReplayTheTimeForWhichTheBodyWasDown` guards the other side.
