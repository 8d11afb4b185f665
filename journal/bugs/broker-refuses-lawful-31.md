# Lawful CONNECTs of MQTT 3.1 got no answer

**Found by** two independent testers (models), on MQTT's specification and on devices.

**How it showed.** A CONNECT of version 3.1 announced a user or password and ended without it, or set a will's QoS or retain bit without a will. The connection was closed. Mosquitto takes all of these.

**Cause.** The library's decoder and the listener's own check applied the rules of 3.1.1 to every version.

**Fix.** For 3.1 a missing text reads as an empty one, and the unused bits are ignored.

**Cost.** None.

**Test.** `TestTheConnectsThatOnlyTheOldestMQTTAllowsAreAccepted`, whose five cases failed before.
