# An edit of a busy `mqtt_out` at QoS 0 shuffled its messages

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** Behind a slow path, the device got 1-15, 1309-1318, 16-359 and so on.

**Cause.** An action ended once it was in the socket's buffer. The successor's connection overtook the old one, which was still draining.

**Fix.** A ping follows each round of actions, which are confirmed only at its answer. Without one they are in doubt, or sent again if retained.

**What lost.** A ping for each message [was too slow](mqtt-out-qos0-expires.md). The failure of one at the end of a tenure could no longer put the confirmed actions in doubt.

**Cost.** Each round takes a round trip to the broker.

**Test.** `TestAPublicationAtQoS0IsNotDoneUntilTheBrokerHasReadIt`, which failed before.
