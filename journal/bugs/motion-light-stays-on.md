# The motion-light example left the lamp on after an outage of the broker

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The broker was out of reach for 75 s when OFF was due. OFF went to `errors`, and the lamp stayed on until the next visit.

**Cause.** The lamp had `expiry = "1m"` behind `changed`, which never sends a state twice.

**Fix.** The expiry is gone, also from the like example in `docs/devices.md`. No other example has one.

**What lost.** One output for ON, with an expiry, and one for OFF would have no order between them.

**Cost.** After an outage the lamp goes through the changes that waited, and ends on the last.

**Test.** `TestNoExampleLetsAStateExpire`, which failed before.
