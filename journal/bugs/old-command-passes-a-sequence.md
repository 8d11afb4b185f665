# An old command passes its `expiry` behind a `sequence`

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it shows.** An UNLOCK has waited 12 s for a leader, and starts a `sequence`. Its first step expires, as it should, but one that follows 100 ms later is published.

**Cause.** A step's timer counts from the present, and carries no lateness on.

**Fix.** A step has [the birth](../births.md) of the value that started it, plus the waits so far. `held` and `window` had the same fault, and follow the same rule.

**Test.** `TestABlockThatHoldsAnOldCommandAddsOnlyItsWait` failed before for all three.
