# One date for a client's repeats

**Problem.** MQTT gives a message no date, and a client may repeat it long after its first sending. [Eight fixes](bugs/broker-outage-keeps-old-command.md) had each dated one more kind of repeat, with three stored fields, a trail of 1,024 messages and a threshold of a second.
Three kinds were still taken for new: [a clean session's](bugs/clean-repeat-outlives-expiry.md), one that was held back over a connection, and one that had left the trail. All three had one cause. The broker took the lack of a date, or of a repeat, for proof that nothing old was left.

**Decision.** A session has one date, its *backstop*, and every repeat counts from there. A session starts without one, and its repeats then count as a year old.
Only proof moves the date: the client replies to a packet that it cannot have known of earlier. That is a delivery's first sending above QoS 0, or the PUBREC of its own message.
TCP keeps order, so the client has then heard every earlier answer, and has sent the repeats that it owed, [if a new message has followed them](bugs/repeats-in-turn-pass-for-new.md). The date becomes that of the oldest message which the broker took after it ordered that packet.
If there is none, the session is *settled*, and the date follows the client's pings until its next message or the end of its connection.

| Option | Why not, on paper |
|---|---|
| Keep the trail, and add a date for clean sessions | A repeat that the trail has was carried out at its first sending, so dating it exactly gains nothing. One that it lacks may have been held back since the last proof, and needs this date anyway. |
| Count from the session's start | Paho repeats into a new session. If its first connection there fails before the CONNACK, the second would make the command new. |
| Take a later ping, or TCP's acknowledgement, for proof | A link can work one way only, and a proxy acknowledges what it then loses. |
| Go by the order of packet identifiers | They are the client's to choose. |
| Provoke a reply with a PUBREL that nobody asked for | Clients may hang up on that. |

**Cost.** A client that neither receives above QoS 0 nor publishes at QoS 2 gives no proof. Each of its repeats counts as old, however quick the failover was, and expires with a report if it meets an expiry. `78350ae1` carried many of those out.
A first sending is never affected, nor is a message without an expiry. The date is stored from version 7. Before that, an election makes every session's repeats old until its next proof.

An independent tester (a model) asked whether a fact that the broker already has could date such a client's repeats. None can, once its connection has ended.

| Fact | Why it bounds nothing |
|---|---|
| A ping that follows an answer | A client pings by its own timer, also on a link that has lost that answer. Nor does a second ping show that it heard the first's answer, since MQTT only advises it to hang up. |
| The start of a clean session | MQTT tells a client to forget its messages then, but Paho repeats them. That is [the first bug](bugs/clean-repeat-outlives-expiry.md). |
| A new message, or a spell without repeats | A client may send new messages before its repeats, and hold those back over a whole connection. |

So a repeat after a break of a second looks like one that was held for hours (`TestAPlainPublishersQuickRepeatIsCarriedOutOnlyIfItHasNoExpiry`). Publishing at QoS 2 gives the proof.
One fact does serve within a connection: a repeat with the identifier of its last new message is no older than that. The leader keeps this in memory only, since storing it would cost a write for each message.

**Gain.** From version 7, a lasting session's progress is no longer stored for each message that it publishes, nor is a digest worked out at QoS 1. Its trail of up to 14 KB goes when the session next changes.
At version 6 the broker still writes the trail, for a leader of `78350ae1`. A `lost_at` of a year ago [was not enough](bugs/going-back-renews-repeat.md).

**Found on the way.** The mark of a repeat is an event of its own, and was kept only in memory. An election between it and its message made the repeat new. It is now stored with the date (`TestARepeatKeepsItsMarkThroughAnElection`).

**Tests that changed.** Those of repeats had let a second without a repeat stand for proof. Their clients now give real proof, and expect the same ages. `TestAShortConnectionWithANewMessageDatesTheNextRepeat` had required the wrong answer, and went with the tests of the trail.
The simulator's phone at QoS 1 now acknowledges its deliveries, so that its repeats are dated, and its messages last for over a year.
