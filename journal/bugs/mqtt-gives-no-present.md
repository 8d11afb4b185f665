# An `mqtt_in` gave no present value, and the deploy did not say so

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** The last message was ON. A gate that was added behind it stayed shut.

**Cause.** The ledger keeps the last value of an inbox. A second after any message, that is one of the input's own notices, which emits nothing.

**Fix.** Notices, which have no topic, are not kept as the last value.

**Cost.** A walk over each batch of an `mqtt_in`, and the ledger knows one kind by name.

**Test.** `TestAGateGetsTheLastMessageOfAnMQTTInThoughNoticesFollowedIt`.
