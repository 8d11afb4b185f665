# A broker that crashes just after it started lost messages in silence

**Found by** a review of the tests (by a model). The test of a broker's crash first waited seven seconds, because an earlier crash went unseen.

**How it showed.** Mosquitto starts with persistence, and an `mqtt_in` connects. Half a second later the input's host is killed, and the broker saves, takes 50 messages and crashes.
The input gets the next message, but `errors` stays empty and `health` passes. `losses` lists only what it does after any death of that host. On real processes, three runs of three showed this.

**Cause.** A crash shows only as a later start, which `checkUptime` works out from the broker's uptime. It overlooks a start that is later by under 3 s, plus the time that the uptime may have waited,
since an uptime has whole seconds and the Body's time takes small steps. Until a live uptime has come, the former start is known only from a retained one, which by default can make it seem 10 s later still.

**A partial fix.** That the broker was running when its first uptime came needs no margin for whole seconds. So a start that is over 1.5 s after that moment is now reported. `TestARestartJustAfterTheLastStartIsReported` failed before.

That left a restart within 1.5 s of that moment, or within 3 s of the start that the uptimes gave. A smaller margin would bring back [false reports](false-broker-restart.md), since one start and two can then give the same uptimes.

**A failed attempt.** The commit "Report a restart that a young broker's uptime allows for" reported any start that seemed later than the input's last sight of the broker.
With a real host and Mosquitto it reported 0 of 8 quick crashes, as did the code without it, so it was reverted. Why it missed them was not found, so the design is not ruled out.

**Fix.** The burden of proof is reversed. The input's bookmark has the Body's time of the last uptime that it judged. A run lists a possible loss unless its own uptime is longer than the time since then, by more than any rounding or drift.
The bookmark moves on only after that, so a run that ends early leaves the question to the next. `errors` keeps the restarts that are certain, because a false report there fails `health`.

| Option | Why not, on paper |
|---|---|
| Compare with the hosts' calendars | They can differ by more than the seconds in question. |
| Note in the bookmark that the broker was old enough for `errors` to see its next restart | It needs no clock, but relies on the Processor's note of the start, which a step back in the session deletes. |

**Cost.** One more record for each run. A possible loss is also listed if a new input moves before its first live uptime, once after the upgrade, and after an outage that no calendar has timed.

**Tests.** `TestACrashJustAfterABrokersStartIsAPossibleLoss` failed before, on a real host. `TestAnUptimeThatRulesARestartOutListsNone` guards against listing every move.
