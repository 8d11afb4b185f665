# A command that waited for the broker was lost, and counted as done

**Found by** an independent tester (a model), with `examples/motion-light`.

**How it showed.** After an outage of the broker, the lamp's OFF was lost in one of five runs if the lamp reconnected after 1 s, and in three of five after 10 s. Nothing named the lamp.
A publish at QoS 0 that the broker denied was just as silent.

**Cause.** The output was back before the lamp. It took the broker's "no matching subscribers" for success.

**Fix.** For a minute after an outage, that answer means that the action has not happened, and it is tried again. After the minute it has failed. A host knows of an outage by a failed or broken connection, or by a value older than its first contact.
What the broker's answer cannot show is listed as a possible loss: another subscriber in that minute, no subscriber later, QoS 0, and 3.1.1.

| Option | Why not |
|---|---|
| Always wait for a subscriber | A topic that nobody reads would block its output for ever. |
| Hold all messages for a fixed time after an outage | Devices take from a second to minutes, and every command would pay the longest. |
| Retain commands | A device would then act on an old one whenever it reconnects. |

**Cost.** One absent device can hold up its output for a minute. A broker whose own rules consume a message, and which still answers "no subscribers", would see it again at each attempt. Topics that had no subscriber before the outage are exempt for that reason.

**Tests.** `TestACommandThatWaitedForTheBrokerWaitsForItsDeviceToo`, which failed before, `TestAMessageWaitsAMinuteForASubscriberAfterAnOutage` and `TestAPublicationThatMayHaveReachedNobodyIsAPossibleLoss`.
