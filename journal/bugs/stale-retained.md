# A stale retained message counted again (open in part)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A topic has a retained A and then a live, unretained B. The next move delivers A as new.

**Cause.** A retained message is compared with the last one heard, and a subscriber is not told whether a live message was retained.

**Fix.** A retained message comes with the QoS that it was published with. If that is 1, the session has already brought it, so it does not count on a topic that has been heard since the last *break*.
A break is whatever may have cost the session a message: a gap in its numbers, a lost or older session, an edit of the topics, [a time at `qos = 0`](retained-lost-after-qos-edit.md), or a broker that is not known as Mosquitto.

For QoS 0, and across a break, a guest hears the same topics with version 5's option that keeps the flag on live messages. It tells the Processor when a topic's retained message changes,
and when an unretained one first follows it. That A then does not count again, until the retained message changes or the broker loses the session.

**What stays open.**

| Case | Why |
|---|---|
| B comes during the move, or in the tenth of a second before it, and A has QoS 0 or there was a break | The guest is away, and B has no flag in the session's queue. A retained B and then A again give the same bytes, and that is any door. |
| A is retained again after B, unheard | The same bytes as nothing at all, which is far more common. It is missed. For QoS 0, `losses` lists the absence. |
| Another broker, 3.1.1, or `qos = 0` | 3.1.1 has no such flag. The guest is used only where guests were already, since some brokers let one login have one connection, and it would evict the session. |

**What failed.** The session itself could keep the flag on live messages, but they then look like replayed ones. The plan was to subscribe without that option, take the
replay, and renew with it. In a trial, Mosquitto 2.0.11 kept a subscription's first setting through a renewal, both ways. With it always on, a live message that
equals the last could be dropped as a replay, which is a loss.

**Cost.** Mosquitto sends each message twice, on one more connection. Each change of a retained message costs one more saved notice, at most ten a second for a topic. Three more keys of state for each topic.

**Test.** `TestAStaleRetainedMessageDoesNotCountAgain` and `TestAStaleRetainedMessageWithQoS0DoesNotCountAgain`, which failed before, `TestARetainedMessageThatTheSessionMissedCounts` and
`TestAnOvertakenMessageThatARestartedBrokerRetainsIsNew`. `TestARetainedMessageThatWasOvertakenDuringAMoveDoesNotCountAgain` is an expected failure.
