# An input that left its group never got what the others had taken

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** An `mqtt_in` shared `s/+` with a client, and got two of four retained messages. An edit gave it the plain filter, and it never got the other two.

**Cause.** An input counted as having had every message that matched one of its filters while it had that, even a shared one.

**Fix.** From version 5, a retained message names the inputs of its groups that it did not reach. Forgetting shared filters altogether would have doubled the messages that an input did get.

**Cost.** A few bytes in such a retained message, for each of those inputs.

**Test.** `TestAnInputThatLeavesItsGroupGetsTheRetainedMessagesThatOthersTook`, which failed before.
