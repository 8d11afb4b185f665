# An old command passes its `expiry` behind a `sequence` (open)

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it shows.** An UNLOCK has waited 12 s for a leader, and starts a `sequence`. Its first step expires, as it should, but one that follows 100 ms later is published.

**Cause.** This is from reading. A step's timer counts from the present, and carries no lateness on.

**What is left.** No fix has been tried, and there is no test.
