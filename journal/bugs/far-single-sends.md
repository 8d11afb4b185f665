# A single send from afar takes over five seconds past a cut link

**Found by** [the audit](../audit.md#misses). **It is open,** and no fix was tried.

**How it shows.** A client opens a connection for one value, just as its host's link to the leader is cut. The value reaches its reader after 4.3 to 4.7 s at round trips of 300 ms, in 12 runs, and after 6.8 to 7.2 s at 500 ms, in 6.

**Cause,** not traced in detail. It is about 14 round trips at either distance. Three are the client's handshakes and the way to and from it.
The rest go to noticing the silence, opening a [tunnel](../relay.md), and the value's own way, on which each trip to the leader is then doubled.

**Test.** `TestASingleSendFromAfarPassesACutLinkInFiveSeconds` is the expected failure.
