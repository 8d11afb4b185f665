# Repeats that come in turn pass for new

**Found by** the first runs of [`chaos --commands`](../command-check.md).

**How it showed.** MQTT.js published at QoS 2 over a link that died. Its commands, with an expiry of 2 s, reached the locks up to 15 s late, unreported. Three seeds of four showed it, with clean and lasting sessions.

**Cause.** [A session's date](../one-date-for-repeats.md) moved whenever the client replied to a packet, since it had then "sent the repeats that it owed". That holds for Paho, which sends them all at once.
MQTT.js sends one, finishes its exchange, and only then sends the next. So the release of its first repeat made all the others new, and the acknowledgement of a delivery could do the same.

**Fix.** A reply counts only if a new message came on that connection before the packet that it answers, and no repeat has come since.

| Option | Why not, on paper |
|---|---|
| Distrust replies only once a repeat has been seen | A client that reads its repeats from a disk can acknowledge a delivery before it sends the first. |
| Trust a reply once no exchange is open | One read can bring the client a repeat's answer and a delivery, and it may reply to those in either order. |

**Cost.** Deliveries no longer date the repeats of a client that has published nothing new above QoS 0 since it connected or an election. If its next message must be repeated, that can expire, with a report.

**A new message ahead of the repeats.** An independent tester (a model) then had a client of its own publish something new first, and its old repeat acted. So a repeat also counts from the date that its session had as the connection began, unless it has the last new message's identifier.
The leader keeps that in memory. A client that holds a repeat back behind a new message and its proof, and then through an election or a whole connection, still gets it taken for newer. Without an election, that looks exactly like a repeat of a message which that connection lost. No library that we know does so.

**Test.** `TestAReplyAmidAClientsRepeatsDoesNotRenewTheRest` failed in its first two ways, and the four seeds now pass.
