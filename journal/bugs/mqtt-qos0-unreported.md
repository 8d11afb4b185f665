# QoS 0 messages that were dropped behind a burst of QoS 1 had no entry

**Found by** an independent tester (a model), on MQTT.

**How it showed.** Ten were gone, and `losses` was empty.

**Cause.** Only QoS 0 messages that arrived counted toward a burst, though any traffic fills the connection.

**Fix.** The bytes of every message count.

**Cost.** A possible loss is listed for 64 KiB in a second, also where nobody uses QoS 0.

**Test.** `TestABurstWithQoS1MayCostMessagesWithQoS0`, which failed before.
