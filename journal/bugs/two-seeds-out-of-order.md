# Two random programs in 10,000 gave another order than `bodyline test`

**Found by** [the test of order](../one-test.md), with the seeds 7400001 to 7410000 at `3b7bc82d`. One was a fault of the runner, and one of the judge.

## A value passed a timer on a host whose clock was behind

**How it showed.** In seed 7401653, one of an input's values came before three of its `delay`'s at an output, and not after them.

**Wrong guess.** The run had a full Body, and the seed began to fail with a change to timers in such a Body. Neither mattered.

**Cause.** The value was saved in the very nanosecond in which the timers were due, and reached the delay while that host's clock was 8 ns short of it. A unit held a value only against timers that were due by its own clock.
So on a host that is behind the leader, any value that is saved within that lag after a timer's time could pass the timer, and cancel it. The judge allowed that for each call, and only the comparison with an ordinary case noticed.

**Fix.** A value that is later than the host's clock waits for an earlier timer. That takes no longer than the lag, and a value from over a second ahead still waits for nothing. The judge now requires it.

**Test.** `TestAValueDoesNotOvertakeATimerOnAHostWhoseClockIsBehind` failed before. The seed passes at `78350ae1` with this fix alone, and draws other faults since.

## Two paths swapped behind a join that let others pass

**How it showed.** In seed 7400783, two equally long paths of one value came to an `mqtt_out` in the wrong order. They parted at a `fold` with `if_stuck = "pass"`, and no one had passed that value itself.

**Cause.** An older value, V, had been passed by a path round the fold. Further on, V so stood behind the first path's value on one connection, and before the second path's by the order of a `map`.
Connections keep their order, and paths keep the order that a block chose, so the second path's value could not go first. The manual says that "pass" lets such paths change places, but the judge looked only at the two values' own histories.

**Fix.** The judge allows a swap for which it finds such a value in between, which was passed where the first path's value had gone ahead of it. The product is unchanged.

**Test.** `TestPathsMaySwapBehindAPassOnlyWhereNoOrderKeepsBothRules` has that case, and six that each lack one of its conditions. The seed passes.

## A long queue hid where a value began

Seed 7501478 then failed, though the runner had kept to the manual: a `debounce` went on while a value was stuck in an input without a host. The judge follows a value back for 60 calls, and a busy `delay` sets each timer from the last, so it never reached that input. For this rule it now goes all the way, as `TestAValueBeginsAtItsSourceOrALoopsTimerHoweverFarBack` checks.
