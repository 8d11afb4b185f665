# Readings of an `mqtt_in` were called lost, though all came

**Found by** an independent tester (a model), on MQTT.

**How it showed.** After a cut, `losses` had 78 certain losses, and the output was whole.

**Cause.** Every unsaved reading counted, also those that the broker keeps until they are acknowledged, and the input's own notices.

**Fix.** A source can say which readings its device gives again (`component.Repeater`), and the report leaves them out.

**Cost.** For such a source the report's range gives only a count.

**Test.** `TestReadingsThatTheDeviceRepeatsAreNotLost`, which fails with the fix taken out.
