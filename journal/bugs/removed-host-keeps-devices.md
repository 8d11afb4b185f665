# A removed host kept its devices

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** After `bodyline remove`, a host that went on running kept its MQTT connections open, and passed nothing on them. A lamp that only listens stayed deaf until its keep-alive ran out.
New clients got no answer to their CONNECT.

**Cause.** The listener makes clients wait while it has no leader, and did not tell that from never having one again.

**Fix.** The listener ends its connections once the host's own view no longer lists it as an owner, and closes new ones at once. That also holds on a remote holder.

**Test.** `TestARemovedHostSendsItsDevicesAway`.
