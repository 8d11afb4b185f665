# A quick restart after a kill could pass for a reboot

**Found by** one failure of the test that is now `TestALargeValueWhoseSyncFailedOutlivesTheOtherHolder` on loaded cores. It then passed 94 times.

**How it showed.** A holder was killed and started again at once, while another was away. The Body said that it had rebooted, and waited for the absent holder or a `vouch`.

**Cause.** A store's marker is locked for as long as it is mapped, and a start that finds it locked takes the store for a possible image. But Linux can free a killed process's mappings after its parent has seen it end.
In 1,463 kills of a young host on three loaded cores, the lock outlived the process 99 times, by up to 82 ms. That is longer than a start takes.

**Wrong guess.** That an older release had swept the marker away. The dates of the other markers showed no sweep near that time.

**Fix.** A start waits up to 2 seconds for the lock.

**Cost.** An image that runs beside its original, on one machine and under one path, opens its store 2 seconds later.

**Test.** `TestAMarkerThatOutlivesItsProcessForAMomentMeansNoReboot`, which failed before.
