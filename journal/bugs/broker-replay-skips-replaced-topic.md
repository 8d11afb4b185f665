# An input never hears of a retained topic that is replaced in a full Body

**Found by** an independent tester (a model), on limits and a full Body.

**How it shows.** New inputs were reading 20,000 retained topics when the Body filled. Some topics were then replaced at QoS 0. When there was room again, the inputs got neither the old message nor the new one. Only the drop of the new one was reported.

**Cause.** `sendRetained` passes over a message that is newer than the subscription, since that should follow in the queue. But a full Body drops a delivery at QoS 0.

**Still open.** No fix has been tried. Sending every newer message would double those that did find room, so the session would have to store which it has missed.

**Test.** `TestAnInputHearsOfARetainedTopicThatIsReplacedInAFullBody` is marked to fail.
