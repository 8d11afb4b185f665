# One slow message stopped an `mqtt_in` for good

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 900 kB at 64 kB/s never arrived, and `health` passed.

**Cause.** The answer to a subscription was behind the message, and had 10 s whatever else was arriving. Each new connection began with the same message.

**Fix.** The 10 s count from the last byte, and stand still while the input itself holds the connection up.

**Cost.** None.

**Test.** `TestAMessageThatOutlastsTheClientsPatienceArrives`, which failed before.
