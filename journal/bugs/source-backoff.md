# Each restart of a broker doubled a standby's withdrawal

**Found by** an independent tester (a model), on MQTT.

**How it showed.** After six restarts, a lost host was made up for in 27 s.

**Cause.** A standby is tried in each outage and fails at once. Only a steady run on the same host reset its backoff, and it never had one.

**Fix.** The backoff also starts afresh if the offer had stood for 10 s before the run began.

**Cost.** None.

**Test.** `TestAStandbyThatFailsOnceInEachOutageIsSoonOfferedAgain`, which fails with the fix taken out.
