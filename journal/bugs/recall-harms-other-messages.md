# Recalling a command harms other messages

**Found by** an independent tester (a model), with real Paho clients, within an hour of [the fix that recalls a late command](decided-delivery-outlives-expiry.md#behind-the-subscribers-link). `78350ae1` has none of the first three faults, but lets that command act, unreported.

## Fresh commands expired on a healthy link

**How it showed.** A picture of 20 KB and a command with an expiry of 5 s took turns on a lossless link.

| Round trip | Pairs a second | Expired before | Expired now | Slowest now |
|---|---|---|---|---|
| 30 ms | 25 | 414 of 625 | 0 of 625 | 0.20 s |
| 100 ms | 10 | 221 of 250 | 0 of 250 | 0.30 s |
| 300 ms | 3 | 80 of 90 | 0 of 75 | 0.57 s |

**Cause.** The host emptied the link before and after each command, so a pair took two round trips, however many were waiting.

**Fix.** The host now knows at which byte each watched write ends, so several can be on the link. A command shares the link with other messages once the client's machine has acknowledged something since they all came, which one acknowledgement shows for all that wait.
The kernel must also have sent all earlier bytes, and the command must have two round trips and 200 ms left. Otherwise it waits for an empty link, as before.
That keeps out the fault of the first fix that lost. At 400 kbit/s, with two pictures of 300 KB among 60 commands that expire in 2 s, both builds delivered both pictures and 42 commands on one connection, with room for 0.2, 1.5 or 10 s of packets on the link.

**Speed.** These are thousands of deliveries a second to one subscriber on loopback, in three alternate runs on a busy machine.

| Flood | Before | Now |
|---|---|---|
| Commands | 89, 86, 85 | 94, 91, 89 |
| Commands and other messages | 29, 29, 31 | 140, 156, 175 |
| Other messages | 154, 180, 184 | 160, 155, 194 |

| Option | Why not, on paper |
|---|---|
| Write all that waits once the link is empty | A command behind a large message would reset a slow link again and again. |
| Estimate the link's rate from its acknowledgements | One early burst makes a slow link look fast. |
| Let commands pass other messages | One publisher's messages would change their order. |

**Tests.** `TestCommandsAmongPicturesKeepUpOnAFarLink` fails if no order is ever proven. It runs the rule against a model of a link, and only the tester's script had a real one. `TestACommandSharesOnlyALinkThatWorksAndHasRoomAndTime` guards the other side.

## A message without an expiry went with the recalled write

One press fed two outputs, of which one had an expiry. Both values shared a write to a dead link, so a clean session lost the other too, with a report.

**Fix.** By the rule above, they share nothing on a link that was dead when they came. If a link dies under both, a clean session now gets its unconfirmed messages at QoS 1 again, which that QoS allows.

**Tests.** `TestAMessageThatComesWithACommandOutlastsADeadLink` and `TestACleanSessionGetsAgainWhatSharedTheLinkWithARecalledCommand`.

## A clean session ended before its client knew of the reset

The reset is sent once, so a dead link loses it, and the client learns of it only by its next ping. The session was kept for 60 s whatever the keep-alive. With one of 90 s, five later messages at QoS 1 were dropped with a report, and the will was published.

**Fix.** The session and its messages are kept for as long as the keep-alive would have kept the connection, if that is longer. The script now gets all five, and no will. The test is `TestACleanSessionThatMissesAResetLastsUntilItsNextPing`.

## A command in doubt was reported as dropped

A lock got UNLOCK on a link that worked one way, and two commands waited behind it. The only report was `dropped 3 messages, the last "LOCK"`, since a session keeps only the cause of its last drop.

**Fix.** Commands in doubt never share a report with other drops. At first their wording told them apart, and now the caller names the kind. That is not stored, so a new leader reports what it inherits before it counts another drop. The test is `TestACommandInDoubtIsReportedApartFromThoseThatWereDropped`.

Each command in a report is now [quoted](commands-vanish-unreported.md).

## A client that missed the reset was deaf

It heard nothing until it next sent, at the latest its next ping, and fresh commands expired meanwhile.

**Fix.** The host knocks at the client twice a second, for as long as its keep-alive, or for an hour if it has none. A knock is the first packet of a connection from the old port. The client's kernel answers that with an acknowledgement, and the host's with a reset.
No socket can be bound to a port at which another listens, so each door binds a spare one first. That cannot choose its source address, so for the Body's address the host forges the packet, as it does after a move.

| Option | Why not, on paper |
|---|---|
| `SO_REUSEPORT`, even for a moment | A guest's command runs as the same user, and could then listen at the port and take passwords. |
| Dial again from the connection's own socket | The kernel takes its port away at the reset. |
| Probe the link before each command | Every command after a silence would cost a round trip, and a link can still die just after the probe. |

**Tests.** `TestALockThatMissedAResetLearnsOfItWhenItsLinkReturns` was marked to fail. Those of package `knock` are new. Only Linux's stack was tried as the client's.

## Still open

The recall stays, since an UNLOCK that acts late and unreported is worse than these. Each of them is reported.

- **A client is still deaf if no knock can be sent:** on macOS, or if it dialled a second address of a host that listens at all of them and lacks `CAP_NET_RAW`. Giving that address its own `--mqtt` avoids the latter. The marked test is `TestAClientOfASecondAddressLearnsOfAResetWithoutPrivileges`.
- **A message without an expiry is in doubt if the link dies, or its reader stops, while that shares it with a command.** At QoS 0, or at QoS 2 in a clean session, sending it again could double it. The marked test is `TestACleanSessionAtQoS2GetsWhatSharedTheLinkWithARecalledCommand`.

No broker can avoid the second for one publisher's messages that take turns faster than a pair in two round trips. They must keep their order, so either they share the link or the commands expire on a healthy one, as above.
Once they share it, only a reset takes the command back, and lost bytes look like a lost acknowledgement. That proof does not cover slower traffic, or that of different publishers, which could pass each other. There a broker could do better, and this one shares the link all the same once it has seen that work.

## Tests that the first fix had weakened

`TestACommandExpiresBehindItsSubscribersDeadLink` has its lasting session again. `TestACommandThatWasQueuedOnTheWrongDateExpiresOnceThatIsSet` has its outages of doubtful length again, which now expire the command at once, with a report.
