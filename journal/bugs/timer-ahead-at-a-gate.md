# A watchdog that went ahead passed a "disarm"

**Found by** an attempt to prove that rule 4's exception is harmless. A timer that does not wait [goes ahead](path-falls-behind-a-timer.md) of a stuck value, and so of every timer that does wait.

**How it showed.** A `watchdog` led through a gate to an alarm. Its input had no host, and a heartbeat was stuck there. The owner disarmed, and that waited at the gate behind the heartbeat.
The watchdog then fired, and went ahead of the heartbeat, and so of the "disarm". The alarm sounded, and nothing was reported. A timer that would have disarmed was passed in the same way.

**Fix.** A timer on the way to a comparison goes ahead only once it would pass nothing there. Its *rivals* are the earlier values and timers that get there by another way (`stall/rivals.go`).
If one is stuck, the timer waits with it, and counts as stuck for what is behind. If one is moving, the timer asks again until that is through. With no rival, it goes ahead as before.

| Other option (argued, not built) | Why not |
|---|---|
| Such a timer always waits | A watchdog in front of a gate would never report an input without a host. |
| It keeps its own place, and pushes the stuck value behind it | The gate would judge that value by a later "disarm", and its paths would swap. |
| The gate holds the timer's value back | It is in front of the stuck value on one connection, so the gate can only choose between the two wrong orders. |
| `check` refuses the shape | It would refuse every timer in front of a gate, since any input, clock or device can lose its host. |

**Cost.** While the "disarm" waits, all readers of that watchdog wait too. A siren that must not needs a watchdog of its own.

## Where the exception stays

Let S be the stuck value, W an earlier timer that goes after S, and N the timer that does not wait. N's component takes N before S. Rule 4 puts S before W, and W before N. That is a circle, so unless N waits, one of the three must give way.
W cannot go first, since S may cancel it.

N cannot wait if it is a watchdog whose values nothing compares. It must report while S is stuck, for however long. An output that reads both has then delivered N before anyone can know whether W fires.
If W's component is only stopped, N could wait for it there. But when both return, W must still follow S, which follows N. No comparison is reached, so no gate decides differently.
The same goes for such timers in a full Body. What a reader sees is the order in which the two were decided. To refuse that, `check` would have to refuse a watchdog wherever it shares a panel with another timer of its source.

## In a Body that stays full

At first timers ignored the rivals that a lasting pause holds up, since they may be what makes room. We took that for unavoidable, and an independent tester (a model) showed that it is not: the timer can wait, and the Body stay full.
It now does. `TestATimerInALastingPausePassesNothingThatAGateMustTakeFirst` failed before. A timer still goes ahead of what is stuck on its own way, as the manual's table says.

That stopped a Body that used to empty itself: seed 17 of `TestAnOverfullBodyDrainsThroughDelays` failed. A swollen `delay` paused what fed it, and its timers then waited for a rival that this very pause held up.
The limits break such circles for backlogs, and now do so for a state whose timers have a stuck rival. We first counted only a timer that is later than its rival. That missed one of the same nanosecond, and then seeds 145, 282 and 398, where the runner holds an earlier one back.

**Still open.** If the rival waits for something else, such as an unread output, and only that timer can make room, the Body stays full until its `limit` is raised. `TestATimerMakesRoomThoughAValueWaitsAtAGateBehindIt` is marked to fail.

Seeds 187 and 221 of that test's first 400 did not empty within a minute. The second is only slow, and is empty 2 s later.
In the first, a `delay` was paused amid timers of one time, and a timer further on was due in that very nanosecond. Its runner had it wait, but the leader knew only that it came after the nanosecond before.
So the gate waited for that timer, and the limits saw no wait and no circle. The leader now goes by the timer's own place (`timersAfter`), and that seed's test has lost its mark.

## A timer passed its own `cancel`

A timer still went ahead of what a lasting pause held up on its own way. A `sequence` so sounded its siren though the `cancel` had been saved in time, and a join in front of a `debounce` let another source pass on the way to a gate.
The manual had come to state that as an exception. It is none that a system needs, so every timer on the way to a comparison now waits in any pause, except a plain `delay`'s, which no value can cancel.
That removed one sort of funnel, and the choice that `check` asked for at such a join.

Those timers may be all that can empty their block, so the limits let in the values that they wait for. We tried three rules on a `map` that makes 500 values twenty times as large, in front of a keyed `debounce` and a gate, at a limit of 1 MiB.

| Rule | Most stored | Result |
|---|---|---|
| The timers pass, as before | 1.5 MB | With 100 keys, the `debounce` gave 128 values for 100. |
| All that they wait for is let in | 19.9 MB | It empties by itself, but would pass any `allow disk`. |
| **It is let in until the Body has grown by a quarter of its limit** | 1.6 MB | Chosen. The Body stays full, `status` names the wait, and the answer is right once the limit is raised. |

With the chosen rule, all 120 random programs with keyed `sequence`s emptied by themselves, and all 120 with keyed `debounce`s.

**Wrong guess.** At first the limits also spared what fed a state without timers, so an unread output grew to 20 MB.

**What stayed, by choice, until it was [fixed too](timer-passes-its-cancel.md).** A timer that led to no comparison still went on in a lasting pause, so that a sleeping display cannot keep a heater on.
Its block can then give other values than in a Body with room. Of 300 random programs whose keyed `debounce`s hold more than the limit, 91 did. Among the first 50, 16 differed. None did once all timers waited and all that they waited for was let in, and 6 did with the chosen bound on that.

**Tests.** `TestATimerPassesNoCancelInALastingPause`, `TestNothingPassesInALastingPauseOnItsWayThroughTimersToAGate` and `TestTimersInFrontOfAGateWaitForABacklogThatHasNoRoom` failed before.

## Ties and tests

Among rivals that are moving, one that is due in the very same nanosecond is not waited for once it has reached a join behind the timer, since that join in turn waits for the timer.
It counts only behind a stopped clock or device, since in any other case the join holds it, and it is stuck.

**Tests.** The two tests of a watchdog that passes nothing, in `runner/ahead_gate_test.go`, failed before. Two more pin the cases in which a timer goes ahead, and one has a rival that is moving.
The simulator's judge now checks every value at a comparison against the timers that went ahead of it.
No seed has tried that check, though: a runner that ignores its rivals passed the seeds 2000001 to 2002000, so those tests are the only guard.
