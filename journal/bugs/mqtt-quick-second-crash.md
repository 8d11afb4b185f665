# A broker that crashes just after it started loses messages in silence (open)

**Found by** a review of the tests (by a model). The test of a broker's crash first waited seven seconds, because an earlier crash went unseen.

**How it shows.** Mosquitto starts with persistence, and an `mqtt_in` connects. Half a second later the input's host is killed, and the broker saves, takes 50 messages and crashes.
The input gets the next message, but `errors` stays empty and `health` passes. `losses` lists only what it does after any death of that host. On real processes, three runs of three showed this.

**Cause.** A crash shows only as a later start, which `checkUptime` works out from the broker's uptime. It overlooks a start that is later by under 3 s, plus the time that the uptime may have waited,
since an uptime has whole seconds and the Body's time takes small steps. Until a live uptime has come, the former start is known only from a retained one, which by default can make it seem 10 s later still.

**A partial fix.** That the broker was running when its first uptime came needs no margin for whole seconds. So a start that is over 1.5 s after that moment is now reported. `TestARestartJustAfterTheLastStartIsReported` failed before.

**Still open.** A restart within 1.5 s of that moment, or within 3 s of the start that the uptimes gave, is still overlooked. A smaller margin would bring back [false reports](false-broker-restart.md), since one start and two can then give the same uptimes.
Listing a possible loss whenever a connection ends so soon has not been tried.

**A failed attempt.** The commit "Report a restart that a young broker's uptime allows for" reported any start that seemed later than the input's last sight of the broker.
With a real host and Mosquitto it reported 0 of 8 quick crashes, as did the code without it, so it was reverted. Why it missed them was not found, so the design is not ruled out.

**Test.** `TestARestartASecondAfterTheLastStartIsReported` is marked to fail. It gives the input those uptimes, since real processes cannot be made to crash so quickly on a busy machine.
