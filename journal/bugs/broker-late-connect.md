# An abandoned CONNECT evicted the device's live connection

**Found by** a model that stalled one host's link to the leader, in 6 of 6 tries.

**How it showed.** A device gave up on one host and connected at another. Its first CONNECT then reached the broker, took over, and left the retained will "offline".

**Cause.** The listener checked that the client still waited only before it sent the event, and the event can be under way for seconds.

**Fix.** A Connect carries the log index at which its user was looked up. If the session's latest connection came after that, the broker answers `Overtaken`,
and the listener asks again only if the client still waits. Refusing it instead would sometimes refuse the live one of the two. A host that has not seen the hang-up can still evict a client, which then reconnects.

**Tests.** `TestAConnectThatWasOvertakenEvictsNobody` and `TestConnectionsThatRaceForOneIdAreAllAnswered`.
