# A broker's crash went unreported behind an ACL, or after a step of the time

**Found by** an independent tester (a model), on connectors.

**How it showed.** Mosquitto took 10 messages and crashed while the input was away, and nothing said so. In one case its ACL allowed only what the manual asked for. In the other, the calendars
had been put back. After they were put forward, a restart was reported that never was.

**Cause.** A crash shows only in `$SYS/broker/uptime`. The input gave up in silence if that did not come within 5 minutes, and kept the broker's start as a date.

**Fix.** The start is a stamp, which moves with the time. The input waits for a live uptime for as long as it runs, and connects again if need be, so a long `sys_interval` only delays the report.
If no uptime comes in 5 s, `losses` lists a possible loss and names the topic. No more is possible: [the other bytes are those of a broker that never stopped](../mqtt.md#what-nobody-can-know).

**Cost.** Where the uptime is hidden, an idle connection stays open.

**Test.** `TestABrokerThatHidesItsUptimeIsAPossibleLoss` and `TestARestartThatKeepsTheSessionIsReported`, which now steps the time both ways. Both failed before.
`TestALiveUptimeIsAwaitedHoweverLongItTakes` has a broker that tells it after ten minutes, and drops the connection meanwhile. With Mosquitto at `sys_interval 330`, a crash was reported after 330 s.
