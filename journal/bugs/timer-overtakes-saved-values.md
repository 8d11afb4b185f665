# Timers fired ahead of values that were saved before they were due

**Found by** an independent tester (a model), on home automations with real brokers.

**How it showed.** A `held` of 5 s ran on a laptop. The door was shut after a second, while that slept. On waking it warned of an open door, and a
`watchdog` beside it of a silence that had not been.

**Cause.** A round fired all due timers and then took values, and a new runner did not wait for its feeds.

**Fix.** Each unit has its own heap of timers, and a timer has a place among the origins. Before one fires with an empty inlet, the runner asks the
leader what has been saved, and what waits on other hosts. [Order](../order.md) has the design and what it cost.

**Cost.** On a member that does not lead, a timer of a component that reads anything is a round trip later.

**Test.** `TestAValueThatWasSavedInTimeEndsAWaitHoweverLateItIsTaken`, on one host and on two. Both failed before.
