# A message that took over 10 s to send stopped a repeatable `mqtt_out` for good

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** 600 KB with `retain = true`, over a path of 30 KB a second, was cut off at each attempt, and held up the values behind it.

**Cause.** The client gave any request 10 s, and counted only bytes from the broker as progress.

**Fix.** A request has a second more for each 4 KiB.

**What lost.** Watching the socket drain shows nothing of what a proxy or tunnel has buffered. The longer wait alone [hung on a dead connection](mqtt-out-large-publish-hangs.md).

**Cost.** A broker that freezes during a large message is noticed that much later: after 266 s for 1 MiB. A path below 4 KiB a second can still be too slow.

**Test.** `TestALargePublicationMayOutlastTheClientsPatience`, which failed before.
