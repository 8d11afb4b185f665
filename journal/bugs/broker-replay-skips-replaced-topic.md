# An input never heard of a retained topic that was replaced in a full Body

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** New inputs were reading 20,000 retained topics when the Body filled. Some topics were then replaced at QoS 0. When there was room again, the inputs got neither the old message nor the new one. Only the drop of the new one was reported.

**Cause.** `sendRetained` passes over a message that is newer than the subscription, since that should follow in the queue. But a full Body dropped a delivery at QoS 0.

**Fix.** A message that replaces a retained one from before the subscription has room in the queue for as long as the replay is in it. That happens once for each topic, so it adds no more than the retained messages take.
A client that is past its own part has this room up to twice that part, like the subscription itself.

Having the replay send the messages that were dropped was not built. The session would have to store which they were, and an older message on the topic could still be in the queue and so come last.

**Cost.** A full Body can grow by the small messages among those, once for each subscriber. Large ones are stored only once. Nothing new is stored, so a new leader takes every queue that it finds for one that may have a replay.

**Test.** `TestAnInputHearsOfARetainedTopicThatIsReplacedInAFullBody`, which failed before. While it was marked to fail, nobody saw that it overlooked its own earlier probes, which rightly come before the door.

Another independent tester (a model) found the same gap for a lasting client whose link broke during a replay, since nothing is kept for an absent client at QoS 0. Such a message now is. `TestAReplayThatIsResumedSkipsNoReplacedTopic` failed before.
