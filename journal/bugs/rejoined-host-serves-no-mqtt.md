# A host that joined again while it ran served no MQTT

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A running host was removed and joined again. Its MQTT port gave no CONNACK, and it could not take the address, until a restart. `health` passed.

**Cause.** Joining afresh makes a new handle for the Body. The listener and the address's owner kept the old one.

**Fix.** When a handle ends while the host goes on, each of its ports is closed and opened anew.

**Cost.** None.

**Test.** `TestARunningHostThatJoinsAgainServesMQTT`, which failed before.
