# Clients that bend MQTT lost messages, or were wedged

**Found by** an independent tester (a model), who saw Mosquitto pass the first three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A device rebooted between PUBREC and PUBREL, and numbered from 1 again. Its new QoS 2 message was acknowledged and dropped. | Repeats were known by identifier alone. | A checksum of topic and payload is kept with it. An equal message under that identifier still passes for a repeat; see below. | `TestAQoS2IdentifierThatARestartedClientUsesAgainIsANewMessage` |
| A client left one delivery unanswered, as PubSubClient does with a large packet. 1,024 messages later it was deaf for good. | Identifiers follow from places in the queue, so nothing could land behind it. | Such a straggler moves to the back, and keeps its identifier. | `TestADeliveryThatIsNeverAcknowledgedStopsNoOthers` |
| A device of 3.1.1 published to one forbidden topic at QoS 1, and none of its messages passed again. | The broker hung up, and the device sent that message first on each connection. | A refusal that no retry can mend is acknowledged and reported. | `TestAMessageThatCanNeverBeTakenDoesNotWedgeAnOldClient` |
| Stopping a host published the wills of up to 20 of 300 devices. | Sockets closed before the link's context had ended, so their ends were passed on. | The link checks the listener's own context. | None of its own |

## An equal message from a restarted device

An independent tester (a model) with a record of requests pressed such a button twice, with a loss of power before the first PUBREL. Both presses were acknowledged, one arrived, and nothing was reported.

The obvious fix is to take a PUBLISH without the DUP flag as new. It was not built, because the source of MQTT.js 5.10.1 never sets that flag when it sends a stored message again (5.18.1 does).
When its PUBREC is lost, that client sends the broker exactly the packets that the button does. So no rule can serve both, and MQTT requires that the message is not passed on twice.

That was then checked by running MQTT.js 5.10.1 against a recorder, twice, with its first identifier set to 1. In one run the connection broke before the PUBREC, and the library sent its one message again.
In the other the client was made anew, and published a second, equal message. All four connections carried the same 35 bytes:

    10 12 0004 4d515454 04 00 003c 0006 627574746f6e   CONNECT "button", not clean
    34 0d 0004 62656c6c 0001 7072657373                PUBLISH "press" to "bell", QoS 2, no DUP

One history must deliver one message and the other two, and a broker has nothing else to go by. Refusing the second packet does not help: the first client would hear that a delivered message had failed, and MQTT 3.1.1 has no refusal at all.
Ending the session would make the first client's message new, and double it.

From version 5 on, the listener tells the broker of the flag, and a repeat that lacks it is reported as possibly new. `TestAQoS2MessageThatMayNotBeARepeatIsReported` failed before.
A client that never marks its repeats can now cause such a report in a failover. A device avoids the loss by starting clean after it has lost its own state.
