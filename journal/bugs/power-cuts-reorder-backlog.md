# Two power cuts swapped ON and OFF behind a delay

**Found by** an independent tester (a model), on the core.

**How it showed.** After a power cut with calendars an hour behind, and another with true ones, an output that joined two ports gave 53, 55, 57, 59, 54, 56, 58, 60.

**Cause.** The second start moves what was saved between the cuts, without any step. Runners started before that plan was saved, and so by the `Clock` from before it.
The delay's timers stayed where they were, while what it had already emitted was later moved 2.2 s on. Those timers were early by as much.

**Fix.** Runners wait until a plan is saved if it changes the outages.

**Cost.** One more commit before values flow after every member has restarted.

**Test.** `TestRunnersWaitForAPlanThatMovesSavedTimesWithoutAStep`, which failed before.
