# An edit of a busy `mqtt_out` at QoS 0 shuffled its messages

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** Behind a slow path, the device got 1-15, 1309-1318, 16-359 and so on.

**Cause.** An action ended once it was in the socket's buffer. The successor's connection overtook the old one, which was still draining.

**Fix.** A ping follows each such publish, and the action ends at its answer. Without one it is in doubt, as at QoS 1.

**What lost.** One ping at the end of a tenure would be quicker, but its failure could no longer put the confirmed actions in doubt.

**Cost.** Each message takes a round trip to the broker, so `qos = 0` is no longer quicker than 1. `parallel` overlaps them. The rate was not measured.

**Test.** `TestAPublicationAtQoS0IsNotDoneUntilTheBrokerHasReadIt`, which failed before.
