# Two `mqtt_out` at QoS 0 published out of order

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 4 to 6% of the messages came after later ones, with no fault.

**Cause.** The outputs of an account share connections. At QoS 0 nothing waits for the broker, and only one connection keeps order.

**Fix.** At QoS 0 each output has its own.

**Cost.** One connection for each such output.

**Test.** `TestEachOutputAtQoS0KeepsAConnectionOfItsOwn`, which failed before.
