# A path falls behind a timer that did not wait

**Found by** [the simulator's test of order](../one-test.md), in about one seed of two hundred.

**How it shows.** A door reaches a panel directly, and also through a `watchdog`. Its input has no host, so two values are stuck, and the watchdog reports silence.
When the input returns, the panel gets both direct values first, and only then the watchdog's answer to the first. A case has that answer between them.

**Cause.** Two sorts of timer do not wait for a stuck value: those behind an input without a host that lead to no comparison, and those behind a pause that only timers may end.
The timer's value goes on with the time at which it was due. A connection's origins must never go back, so the values that come later take their places behind it. Those on the source's other paths keep theirs.

**Tests.** `TestAPathKeepsItsPlaceBehindAWatchdogThatDidNotWait` is marked to fail. The simulator's judge counts such swaps apart, and its test lists the seeds that have any.

**Still open.** These were argued, and not built.

| Option | Why not |
|---|---|
| The timer waits if its source's paths meet again | A full Body whose room only that timer can make would never go on. |
| The stuck component moves its whole backlog behind the timer | A gate that has waited for a stuck "disarm" would take a later door first. |
| The timer's value is marked as passing, as at an open join | The mark is set whenever anything upstream is stopped, so timers would also pass values that are only slow. |
| The timer takes the place just before the stuck value | Two such timers on different paths must still meet in the order in which they were due, so a meeting would need a second bound from the leader. With one bound, all later values would wait for timers that are not yet due. This is the likeliest fix. |
