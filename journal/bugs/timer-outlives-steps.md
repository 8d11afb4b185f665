# A timer that outlived 64 steps of the time could be early

**Found by** a reviewer (a model), from the manual's own table.

**How it showed.** Only in a test. A timer is moved by each step of the Body's time since it was set, so that its wait keeps its length. After more than 64 steps it was moved by the last 64 alone.

**Cause.** The list of corrections is bounded, and dropped its oldest. If that was a step forward, the timer fired early by as much.

**Fix.** The list holds 256, and then joins its oldest two into one that moves each time at least as far forward as both did. A step says so in a new field, so that old logs keep their meaning.

| Option | Why it lost |
|---|---|
| No bound | The list is part of the view, which every member is sent and saves. |
| Add the oldest two | A step back would then also move timers that were set after it, which makes them early. |
| Keep the bound at 64 | Joining can make a timer late by a large step, such as a board takes after each power cut, so it should be rare. |

**Cost.** A timer that outlives 255 steps can be late by the steps before those. A correction is now looked up from the end of the list, so a recent time does not pay for the longer one.

**Test.** `TestATimerThatOutlivesManyStepsIsNeverEarly`, which failed before, and `TestAStepOfFormat3ForgetsTheOldestCorrection`.

## Joined corrections swapped values

A joined correction moves the times on both sides of a step alike, so values that waited through more than 255 steps could change places. We had argued that, and then showed it: a door passed the "disarm" before it, and the alarm sounded.
From version 6 a step keeps all corrections (`Retiming.Keeps`), so no timer is late for this reason either. `TestValuesKeepTheirOrderThroughAnyNumberOfSteps` failed before.

| Other option (argued, not built) | Why not |
|---|---|
| A better way to join | After a step back, the times on its two sides overlap, so no single move keeps their order. A timer also wants the latest that its time may be, and an `expiry` the earliest. |
| Join only what is older than anything stored | Values, births, timers, each block's last turn and the broker's queues all hold such times, and nothing lists the oldest. One that was missed would be this bug again. |
| A higher bound | It would be the same bug, later. |

**Cost.** Each step adds about 50 bytes to the view for good, by our count of its JSON. Boards without a clock that lose power every night add some 20 to 40 KB a year. Calendars that jump without end make it grow without end, though each jump also costs a plan.
