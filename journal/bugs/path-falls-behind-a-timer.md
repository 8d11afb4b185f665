# A path fell behind a timer that did not wait

**Found by** [the simulator's test of order](../one-test.md), in about one seed of two hundred.

**How it showed.** A door reached a panel directly, and also through a `watchdog`. Its input had no host, so two values were stuck, and the watchdog reported silence.
When the input returned, the panel got both direct values first, and only then the watchdog's answer to the first.

**Cause.** Some timers do not wait for a stuck value: those behind an input without a host, those behind a lasting pause, and those that serve other sources too.
The timer's value went on with the time at which it was due. A connection's origins must never go back, so the stuck values later took their places behind it. Those on the source's other paths kept theirs.

**Fix.** From language 6, the leader tells a component the first turn in which anything that is stuck can come out of it, allowing for the joins that have let others pass.
A timer that does not wait goes *ahead* of that turn, so no value has to move. Its origin has the turn, and also when it was due, which orders such timers among themselves.
A meeting takes such a value only once all timers in front of it that were due earlier have fired. For that the leader gives a second bound, and the broker reads the log.
A component that is already in that turn leaves the value ahead of it, since to move it behind would split the turn.

| Other option | Why not (argued, not built) |
|---|---|
| The timer waits if its source's paths meet again | A full Body whose room only that timer can make would never go on, and a watchdog would be silent. |
| `check` asks the author | A lasting pause can stop any component, so it would refuse every diamond with a timer. |
| The stuck component moves its whole backlog behind the timer | A gate that has waited for a stuck "disarm" would take a later door first. |
| The timer's value is marked as passing, as at an open join | It would also pass values that are only slow, and timers that were due before it. |

**What failed.** At first a meeting looked at the second bound after the first. Passing the first ended its pause between questions, so it asked without rest while another host stood still.
And a value kept the early place after a join had moved it, or where only times are kept. It was then taken for a late one and saw that time, so a wait behind it ended early (seed 1102610). There it now has its own place again.

**Cost.** A timer that waits, or whose component is stopped, keeps its place after the stuck value. So one that goes ahead [can pass it](timer-ahead-at-a-gate.md), though it was due later.
A value that is ahead carries about 25 more bytes, and a meeting takes them one at a time. Neither has been timed.

**Tests.** `TestAPathKeepsItsPlaceBehindAWatchdogThatDidNotWait` was marked to fail, and the first three in `runner/ahead_test.go` failed before. The fourth guards the second bound.
The simulator's judge no longer excuses any swap behind a timer. It checks that a timer goes ahead only of what can have been stuck, and lets its values pass nothing earlier.

## Clocks and devices

Nothing waits for a clock, a loop's `delay` or most devices, so at first the leader named no turn for them. A timer behind one that did not run still pushed its overdue tick, or its saved readings, behind it.
They now count for the turn and for the second bound, but for no wait (`Stops.Owed`). A meeting behind one that is stopped asks the leader about each batch, which it did already whenever an input was empty.
`TestATicksPathsKeepTheirOrderBehindATimerThatDidNotWaitForItsClock` was marked to fail, and its twin for a device's readings failed too.
