# After an outage, the broker published a longer path first

**Found by** [the simulator's test of order](../one-test.md), in seed 6061227 on `72b6688f`.

**How it shows.** One source reaches two `mqtt_out`s that share a topic, by paths of different lengths. All hosts restart while its value is on its way. The broker then publishes a longer path before a shorter one.

**Cause.** The broker waits for a value on an output's own way only if that is of the same turn (`olderThanNext` in `broker/meeting.go`). It compared whole `Turn`s, which also hold the epoch that first noted the time.
By our reading, that epoch differs between paths that were saved under different plans before the outage.

**Fix.** It compares only what orders turns (`SharesTurn`). The seed then passes on its commit, and `TestAnOutputWaitsForAShorterPathOfItsTurnThatAnotherEpochNoted` failed before.

**The same in the runner.** `firstBranch` in `runner/order.go` compared whole turns too. After an outage, a block so began again to count what its timers had emitted at one place, and an output got `12 3 -12 -3` for `12 -12 3 -3`.
That needs a plan between the value's saving and those timers, which no seed had brought. `TestAnOutageAmongTimersThatShareAPlaceKeepsTheirOrder` failed before.
