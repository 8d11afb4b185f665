# `deny unconfined` did not reach a sensor that was running

**Found by** an independent tester (a model), on the fixes.

**How it showed.** 20 s after the denial, a later Body's sensor still read another's secret. `allow unconfined` did not reach one either, and the denial left a first Body's allowance open.

**Cause.** Confinement is decided as a command starts, and nothing started it again. The new branch of `deny` returned before the step that closes an allowance.

**Fix.** A line sensor looks every 2 s whether its command should now be confined otherwise, and then starts it again. The denial closes the allowance.

**Cost.** The change takes up to 2 s, and an action that is under way keeps its rights until it ends.

**Test.** `TestAChangeOfConfinementReachesARunningSensor`, which failed before.
