# `mqtt_in` reported a restart of the broker that never was

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** The only host was paused for 11 s soon after the input had started. `errors` said that the broker had restarted and messages were lost, and `health` failed.

**Cause.** The broker's start was taken to be the time at which its uptime was saved, less that uptime, within 3 s. One that had waited longer, in a socket or for a majority, looked like a later start.

**Fix.** The input measures how long each live uptime can have waited: from the last request that the broker answered before it, until it was saved. Only a start that is later by more than that is a restart.
An uptime that may be over 3 s old could hide one, so the input then waits for the next.

| Option | Why it lost |
|---|---|
| Ignoring a start that lies before the last uptime was heard | That one may have waited too, and a crash soon after it would go unreported |
| Asking two uptimes to agree | Every true report comes an interval later, and a steady lag passes |

**Cost.** Four small requests a second, from each connection until a timely uptime has come, which by default takes up to 10 s.

**Test.** `TestAnUptimeThatWaitedIsNoRestart`, which fails if the wait is not counted, and `TestAnUptimeThatWaitedHidesNoRestart`.
