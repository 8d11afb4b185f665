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
