# The broker refused a client's latest connection as an earlier one

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** Under faults every 300 ms, a client hung up at one host and connected to another half a second later. It got the code for "server unavailable". The tester saw this at `ddc003c0`, and one run of its checker showed it at `ea16b19a`. A client that waits for its CONNACK only has to connect again. The messages of one that does not would be dropped, with a report.

**Causes.** [Connections count in the order in which they reached their hosts](broker-hasty-publish.md), and a connection's age left out the time from its host to the broker. One that stalled on that way so looked later than it was.
And the broker knew a host by its listener, which is new each time that the member starts again or has been given up. So a CONNECT that was sent again could supersede itself.

**Fix.** A host asks the leader about each CONNECT's user. From version 5, the answer has a reading of the leader's clock. Less the connection's age at the question, that is the latest that it can have come, and less its age at the answer, the earliest.
The broker takes the earlier of that latest time and the one that the age gives, so no slow answer makes a connection look old. If the question stalled as well as the CONNECT, doubt remains. A client that has sent nothing more gets the benefit of it, since it has no message that could come out of order.
Arrivals are now compared between members, and no longer between listeners.

The Body's time at the host was not used. A host asks for that only now and then, so its own drift would make new connections look old.

**Cost.** A CONNECT has about 70 more bytes on its way to the leader, and a session about 15 more.

**Tests.** `TestAConnectThatStalledOnItsWaySupersedesNoLaterOne`, `TestOnlyAClientThatWaitsGetsTheBenefitOfADoubtfulArrival` and `TestAConnectThatItsHostSendsAgainDoesNotSupersedeItself` fail without the fix.
On real hosts that were paused in turn for 40 s, twenty clients that moved from host to host had 19 of 20,673 connections refused before it, and none of 22,472 after.

**Still open.** A client that publishes before its CONNACK can still be refused, with a report, if both trips of its earlier connection stalled. The order of the two is then unknown. `TestAConnectThatStalledTwiceSupersedesNoLaterHastyOne` is marked to fail.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
