# A stale retained message counted again

**Found by** the project's own reasoning, before any tester.

**How it showed.** A topic has a retained A and then a live, unretained B. The next move delivers A as new.

**Cause.** A retained message is compared with the last one heard, and a subscriber is not told whether a live message was retained.

**First fix.** A retained message comes with the QoS that it was published with. If that is 1, the session has already brought it, so it does not count on a topic that has been heard since the last *break*.
A break is whatever may have cost the session a message: a gap in its numbers, a lost or older session, an edit of the topics, [a time at `qos = 0`](retained-lost-after-qos-edit.md), or a broker that is not known as Mosquitto.
After one, and for QoS 0, A may have been published again unheard, and still counts. `retained = "first"` avoids that.

**What failed.** Version 5 can keep the flag on live messages, but they then look like replayed ones. The plan was to subscribe without that option, take the
replay, and renew with it. In a trial, Mosquitto 2.0.11 kept a subscription's first setting through a renewal, both ways. With it always on, a live message that
equals the last could be dropped as a replay, which is a loss. A second connection that watched the flags was built and taken out. An independent tester (a model) found that it joined a `$share/` group and took half of the messages, unreported.
It also got none of 300 from a broker that gives one login one connection. A loss is worse than a stale value.

**The upgrade from `e2db8f3` is a break too,** as an independent tester (a model) found, on the operator's tools: a retained ON and an unretained OFF, both with QoS 1, gave ON, OFF, ON.
Format 2 kept only a topic's last payload, and no record of gaps. Its state is the same if a full queue or an ACL kept a newer ON from the session, so to drop the message could lose one.

**Cost.** Two more keys of state for each topic. A retained message [that an ACL hid](retained-lost-behind-acl.md) can be taken for a stale one.

**Second fix.** In MQTT 5 the broker [says which messages were retained](../mqtt-live-subscriptions.md), so A is known whatever its QoS, and through any break but a lost session.
The first fix remains for 3.1.1, and now holds at any broker. An edit is no break for a topic that stays, and neither is the upgrade from `e2db8f3`.

**What cannot be mended.** In 3.1.1 at QoS 0, "A retained, B unretained" gives the same bytes as a door that goes A, B, and A again during the move. The door is far more common, so A counts.

**Tests.** `TestAStaleRetainedMessageDoesNotCountAgain`, its variants `AfterTheUpgrade` and `AfterAnEditOfTheTopics`, `TestAStaleRetainedMessageWithQoS0DoesNotCountAgain` and
`TestARetainedMessageThatWasOvertakenDuringAMoveDoesNotCountAgain`, which failed before, and `TestARetainedMessageThatTheSessionMissedCounts`.

**Messages queued during the upgrade from `e2db8f3`** brought the fault back, as an independent tester (a model) found: a retained D and an unretained E gave D, E, D.
The input recognised the upgrade by having no payloads on record for the topic, and the first queued message put one there. It now asks whether the topic has been heard since the upgrade's
break, and queued messages are from before that. `TestAStaleRetainedMessageDoesNotFollowWhatWasQueuedDuringTheUpgrade` failed before.
