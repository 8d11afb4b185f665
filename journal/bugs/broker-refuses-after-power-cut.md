# After a power cut, the broker refused a client's only connection

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A lamp connected, all three hosts were killed, and the lamp connected to another of them as they returned. It got the code 0x89, in 10 runs of 10, and `errors` said that it "had connected again elsewhere".

**Cause.** [A client's connections count in the order of their arrival](broker-hasty-publish.md), and the broker compared the new one's wait with the time since the last. An outage counts toward that time warily, so that no timer fires early: less a margin, and not at all without a calendar.
So the broker had only the least time since the last connection, and took it for the exact one.

**Fix.** The log records each outage, so the broker knows when it cannot tell the order. It now has three answers, as it already had for [a connection that stalled](broker-refuses-latest-connection.md).

| The new connection is | A client that has sent only its CONNECT | One that has sent more |
|---|---|---|
| Surely later | Served | Served |
| Perhaps later | Served, since it has no message that could come out of order | Refused, with a report that says that the order is unknown |
| Surely earlier | Refused | Refused |

A connection that is served in doubt is noted with the later of the two times, and with no host. Otherwise its host could pass on an old message behind it, since connections at one host are not compared.

| Option | Why it lost, on paper |
|---|---|
| Counting the outage as long as the calendars allow | Boards without a clock would still refuse. And an old message could pass a newer one by the margin. |
| Serving whatever a restarted host passes on | A host can restart before the outage, out of the others' reach. |

**What no design can do.** In one run, a host that is out of reach takes a message with its CONNECT, the client connects elsewhere, and the others lose power. In another, the client connects, all lose power, and that host returns first and takes the message. That host keeps no log, or lacked the entry.
Without a calendar every disk and packet is the same in both. The message must be dropped in the first, so it is dropped in both. It was never acknowledged, and is reported.
An independent reviewer (a model) tried having every member note each connection on its disk. That would spare some refusals, but not those of a host that was out of reach when the client last connected.

**Cost.** After an outage, a CONNECT that a client has abandoned without closing its socket can end that client's newer connection, once.

**Test.** `TestAClientThatWaitsThroughAnOutageIsServed` failed before. The tester's script had 10 of 10 connections refused before, and none after.

## When the host's disk shows the order

A client that published before its CONNACK was still refused after every short outage, although its new host usually had the proof on disk. That option had first been passed over because it does not cover every host.

**Fix.** From version 6, the broker stores with each connection where the log then ended, and a host says where its own log ended as it started. If that is further, the host started after the last connection came, and so the new one is the later.
What remains is the case above, in which nothing on any disk differs.

Comparing the entries' times was the other option, but a host would have had to decode its log's unapplied end.

**Wrong guess.** The first version used the proof only for connections that came after the member had started. A host opens its socket sooner, and the devices of a power cut come in between. The test showed that.

**Cost.** About 35 bytes for each session.

**Tests.** `TestAHastyMessageCountsIfItsHostsDiskHadTheClientsLastConnection` failed before. `TestAHostsDiskCanShowThatAConnectionIsTheLaterOne` has the disks that prove nothing.
