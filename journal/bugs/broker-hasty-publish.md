# A message that followed its CONNECT at once was dropped

**Found by** an independent tester (a model), on MQTT's specification.

**How it showed.** A sensor with a lasting session wrote CONNECT, PUBLISH and DISCONNECT together and hung up, which MQTT allows. One of 60 messages arrived, and nothing was reported.

**Cause.** A CONNECT whose client has hung up [must not evict that client's later connection](broker-late-connect.md). The listener told such a CONNECT from a hasty client by one byte:
the session had to be clean, and the very next packet a PUBLISH.

**Fix.** Once the client has hung up, the kernel has all that it said. The listener reads that, and serves the connection if a message is anywhere in it.

A lasting session's messages of QoS 2 were left out, as they still are at version 4. Its client keeps them until they are answered, so it may have completed them at another host, and they would then count twice.

**Cost.** Such a connection's packets are decoded twice.

**Test.** `TestAMessageThatFollowsItsConnectAtOnceIsPublished`, which failed before.

## Such connections were served out of order

**Found by** an independent tester (a model), on MQTT.

**How it showed.** A device wrote a retained `open` to a paused host, hung up, and had `shut` acknowledged elsewhere. When the first host woke, `open` replaced it. The fix above, commit 1d368afe, had extended this from clean sessions to lasting ones.
And at one healthy host, an election swapped the readings of a sensor that connected ten times a second.

**Cause.** The broker took the last CONNECT that reached it for the client's newest.

**Fix.** A host passes one client's connections on in the order in which it accepted them. For one that has hung up, it also says how long ago the kernel got its last byte.
The broker stores when and where each session's latest connection came. If that was at another host and over 50 ms later, it refuses the old one, and reports its messages.
The time of admission would not do: of two connections that had both waited, the second would seem older than the first.

A broker of version 4 cannot be told the age. There, a lasting client that has hung up is served only within 250 ms of its last byte, and otherwise ignored, as in the release.

**Cost.** A CONNECT can wait 15 ms for an earlier connection to say who it is. The old connection's messages are dropped even if the client has published nothing since.

**Tests.** `TestAHastyMessageAtAPausedHostDoesNotFollowALaterOne` and `TestAHastyClientsConnectionsToOneHostKeepTheirOrder`, which failed before, and `internal/core/broker/hasty_test.go`.

## One rule for every connection

**Found by** two more independent testers (models), and a review of the code (by a model).

| How it showed | Cause |
|---|---|
| A device that was reset left its connection open at a paused host. That later overrode its newer message, and ended its live connection. | Only a connection that had hung up was given an age. |
| After an election, an old message followed the later ones of a clean session. | Ended sessions were only in the leader's memory. |
| [A host without a leader lost hasty messages](broker-hasty-in-a-cut.md), and so did one that had lost the Body's address. A lasting client's hasty message of QoS 2 never arrived. Nothing reported these. | The host decided by itself, in three places, to give a connection up. |

**Fix.** The host gives up only a connection that has gone without leaving a message. It passes on every other with its age, and the broker alone decides: a client's connections count in the order of their arrival, for 65 s.
It reports each that it refuses. The limit is the one that a waiting command has, and it is what makes a table of ended sessions possible, since an entry can go after that time.

Two hosts' times are compared with 50 ms of slack, in favour of serving. That could double a message of QoS 2 which was at once completed elsewhere, so a connection that has left one must be the later by a second.

| Option | Why not |
|---|---|
| Refusing all that is older than the leader's term, with no table | Every election would lose the hasty messages that came during it. |
| Dating a connection by the Body's time in the leader's answer about its user | A slow answer would make a new connection look old, so an ordinary client that moved quickly could be refused. An age can only make one look newer. |

**A mistake.** Commit 8f42950f refused a brand-new connection just after a power cut, because an outage moves earlier times forward a little, and the last arrival lay 73 ms in the future. The simulator showed that.

**Another mistake.** An independent tester (a model) had a device send DISCONNECT to the paused host after it had connected elsewhere. Commit c972549e dated a connection by its last byte, so the old one took over, with its old message.
If anything follows a CONNECT, that is now dated by the connection's opening, or by the host's last bytes of a TLS or WebSocket greeting. `TestALateGoodbyeDoesNotMakeAnOldConnectionNew` failed before.
So a hasty client that opens a connection, uses another host, and only then speaks on the first is refused and reported.

**Cost.** Each session that ends within 65 s of its connection writes and later deletes about 150 bytes, in commits that are made anyway. A client that waits over 65 s for its CONNACK must connect again.
So must one whose earlier CONNECT was held up between its host and the leader, and got there first. An election does not cause that, since a new leader has such a CONNECT dated again.

**Tests.** `TestAConnectionThatWasLeftOpenAtAPausedHostDoesNotFollowALaterOne`, `TestAHastyMessageOfQoS2ThatWasAtOnceCompletedElsewhereCountsOnce` and `TestANewLeaderKnowsOfALaterConnectionWhoseSessionHasEnded` failed before.
The first test on this page used to demand that the message of QoS 2 be dropped, and now demands it once.

## A cold start, a busy host and an open socket

**Found by** two independent testers (models), on recent fixes and on the Body's broker.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Boards without a clock returned from a power cut. A sensor's only connection was refused, as older than one from before the cut. | The outage had no length, so the earlier connection seemed only moments old. | A connection from before an outage that no calendar has timed supersedes none. | `TestAConnectionThatWaitedForAColdStartWithoutACalendarCounts`, which failed before |
| A host woke on a busy machine, and swapped a hasty sensor's messages. | The 15 ms in which a connection must say who it is also ran while the host had yet to read it. | They begin once the kernel has nothing more from that client. With TLS or WebSocket they begin with its greeting. | `TestOnlyAConnectionWhoseClientDawdlesIsPassedOver` |
| A message of QoS 2 came twice, when its client had at once completed it elsewhere and left its socket at a paused host open. | Only a connection that had hung up was searched for such a message. | What was read with the CONNECT, up to 2 KiB, is searched too. | `TestAHastyMessageOfQoS2CountsOnceThoughItsSocketStaysOpen`, which failed before |

## Two doubts that were taken for new

The first fix of that table let a host that had stayed up through such an outage, out of the others' reach, pass on an old connection after a later one.

**Fix.** That exception is deleted. `TestAConnectionFromBeforeAnUndatedOutageDoesNotFollowALaterOne` failed before.
Keeping it for a host that had restarted too was considered. But a host can restart before the outage and out of reach, and no clock then relates its connection to the others'.

**Cost.** After such a cold start, a connection is refused and reported if it goes to another host than its client's last, and has waited longer than that one preceded the outage. The sensor in the test above returns to the same host, and still counts.

On macOS, whose kernel dates no byte, a connection's age left out a pause of the host's process. It now [counts from the start of that pause](broker-outage-keeps-old-command.md#a-doubtful-age-counts-as-old).
No Mac was at hand. `TestAnUndatedConnectionCountsFromTheStartOfItsHostsPause` uses a connection that no kernel dates.
