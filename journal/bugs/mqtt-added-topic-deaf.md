# An added topic was missed for 5 s after the deploy

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** The kept topic had 50 messages a second, on a broker that hid its version. The first 17 on the added topic never came.

**Cause.** The input subscribed only [once the broker's queue was empty](retained-overtakes-queue.md), and steady traffic looks like a queue.

**Fix.** After an edit of the topics it subscribes at once, as it did before that wait.

**What lost.** Subscribing early only to the added filters. One that overlaps a filter of the session still brings retained messages, and some brokers would send two copies until the old one goes.

**Cost.** After such an edit, a retained message with QoS 0 could overtake the queue again, until [a later fix](retained-overtakes-queue.md).

**Test.** `TestSteadyTrafficDoesNotHoldUpAnAddedTopic`, which failed before.
