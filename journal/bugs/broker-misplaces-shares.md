# A group's message went astray when it changed members

**Found by** an independent tester (a model), on MQTT.

| How it showed | Cause |
|---|---|
| A clean member came back from a failover, and five acknowledged jobs were dropped, though an absent member would have kept them. This was never released. | An absent member would do only if the giver's session had ended or overflowed. A [clean start after a failover](broker-guesses-failovers.md) is neither. |
| An `mqtt_in` with a plain and a shared filter got three messages twice, when a client of its group hung up. | An input's copies were merged only when a message was first routed. |
| A lock with a shared filter at QoS 0 got a command after a power cut of 100 s. | A group's message was [spared its minute](broker-queues-have-no-time.md) for the sake of other members, and then went to the late one. |

**Fix.** Each place that would otherwise drop a group's message now accepts an absent member that keeps it. Two kinds of member are passed over: one for which the message is too old,
and an input that has another filter for its topic. A member that is back too late hands the message on, or reports it.

**Cost.** Nothing records which member another group chose. So an input with two shared filters for one topic is passed over even if neither has brought the message, and that is reported if nobody else can take it.

**Tests.** `TestWhatACleanMemberGivesUpAfterAFailoverWaitsWithAnAbsentOne`, `TestAShareThatIsHandedBackDoesNotEnterAnInputAgain` and `TestAGroupsOldCommandGoesToNoMemberThatIsBackTooLate`, which failed before.
