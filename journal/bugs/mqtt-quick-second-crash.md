# A broker that crashes just after it started loses messages in silence (open)

**Found by** a review of the tests (by a model). The test of a broker's crash first waited seven seconds, because an earlier crash went unseen.

**How it shows.** Mosquitto starts with persistence, and an `mqtt_in` connects. Half a second later the input's host is killed, and the broker saves, takes 50 messages and crashes.
The input gets the next message, but `errors` stays empty and `health` passes. `losses` lists only what it does after any death of that host. On real processes, three runs of three showed this.

**Cause.** A crash shows only as a later start, which `checkUptime` works out from the broker's uptime. It overlooks a start that is later by under 3 s, plus the time that the uptime may have waited,
since an uptime has whole seconds and the Body's time takes small steps. Until a live uptime has come, the former start is known only from a retained one, which by default can make it seem 10 s later still.

**No fix has been tried.** A smaller margin would bring back [false reports](false-broker-restart.md). Reporting an uptime that is lower than one heard before needs no margin, but misses the case above, in which both are 0.
The likeliest fix is to list a possible loss whenever a connection ends within the margin of the broker's known start.

**Test.** `TestARestartJustAfterTheLastStartIsReported` is marked to fail. It gives the input those uptimes, since real processes cannot be made to crash within 3 s on a busy machine.
