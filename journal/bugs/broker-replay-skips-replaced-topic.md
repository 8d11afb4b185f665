# An input never heard of a retained topic that was replaced in a full Body

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** New inputs were reading 20,000 retained topics when the Body filled. Some topics were then replaced at QoS 0. When there was room again, the inputs got neither the old message nor the new one. Only the drop of the new one was reported.

**Cause.** `sendRetained` passes over a message that is newer than the subscription, since that should follow in the queue. But a full Body dropped a delivery at QoS 0.

**Fix.** A message that replaces a retained one from before the subscription has room in an input's queue for as long as the replay is in it. That happens once for each topic, so it adds no more than the retained messages take.

Having the replay send the messages that were dropped was not built. The session would have to store which they were, and an older message on the topic could still be in the queue and so come last.

**Cost.** A full Body can grow by the small messages among those, once for each input. Large ones are stored only once. Nothing new is stored, so a new leader takes every queue that it finds for one that may have a replay.

**Test.** `TestAnInputHearsOfARetainedTopicThatIsReplacedInAFullBody`, which failed before. While it was marked to fail, nobody saw that it overlooked its own earlier probes, which rightly come before the door.

**A fix that failed.** Commit 168c1415 gave clients the same room. Another independent tester (a model) showed that such messages then took a slow session past its part, which ended it and cost it an acknowledged alarm.
Keeping them for a client whose link broke during a replay was built too, and taken back for the same reason.

## A client that was away

So a client that was away in the middle of a replay still got neither message, and nothing reported that.

**Fix.** From version 5, its session notes the first such message. On its return, each unfinished replay gets an *encore* at the end of the queue, which sends the messages that were retained at QoS 0 from then until the return.
They so follow every older message and precede all that come after the return, and take no room in the queue.

**Cost.** One more small item in the queue for each such filter. The client may also get retained topics of that filter which were new in its absence.

**Tests.** `TestAReplayThatIsResumedSkipsNoReplacedTopic` failed before. It now expects the message as a retained one. `TestAnEncoreRepeatsNothingAndPassesNothing` guards the order.

A connected client whose queue has no room loses such a message as it does any at QoS 0, with a report.

A replay that lay behind over 4,096 other messages still got no encore, since only so many were searched. Each subscription now notes the id of its last replay, which is unfinished if the queue's first item is no later. The search is deleted.
The note is stored from version 6 on. An encore for every subscription would have needed no note, but a new leader takes any queue for one that may have a replay, so clients would have got retained messages that they were not owed.
`TestAReplayBehindALongQueueSkipsNoReplacedTopic` failed before.

## An encore after a later message

**Found by** an independent tester (a model), on recent fixes. While the client was away, a publisher sent a retained ON at QoS 0, and then an unretained OFF at QoS 1. The client got OFF and then ON.

**Cause.** The encore is at the end of the queue, behind all that came during the absence.

**Fix.** When a message is queued for such a session, the topic's older retained message is marked, and that session's encore passes over it. An encore in front of each such message would have taken room in the queue.

**Cost.** One read for each message to such a session, and a few bytes in the retained message. The client does not get the ON, which MQTT allows at QoS 0. An encore still follows later messages of other topics.

**Test.** `TestAnEncoreDoesNotFollowALaterMessageOfItsTopic`, which failed before.
