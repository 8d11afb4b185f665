# `mqtt_in` reports a restart of the broker that never was (open)

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** The only host was paused for 11 s soon after the input had started. `errors` said that the broker had restarted and messages were lost, and `health` failed.

**Cause.** The broker's start is taken to be the present time less its uptime, within 3 s. An uptime that has waited longer looks like a later start.

**What was weighed.** A true restart comes after the last uptime that was heard, which would rule out most of these. But that one may have waited too, and a crash soon after it would then go unreported, which is worse. Nothing has been built.

**Test.** `TestAnUptimeThatWaitedIsNoRestart`, marked as a known bug.
