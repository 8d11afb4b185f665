# A single send from afar takes over five seconds past a cut link

**Found by** [the audit](../audit.md#misses). **It is open.**

**How it shows.** A client opens a connection for one value, just as its host's link to the leader is cut. The value reaches its reader after 4.3 to 4.7 s at round trips of 300 ms, in 12 runs, and after 6.8 to 7.2 s at 500 ms, in 6.

**Cause.** It is about 14 round trips at either distance. Three are the client's handshakes and the way to and from it.
The rest go to noticing the silence, opening a [tunnel](../tunnels.md), and the value's own way, on which each trip to the leader is then doubled.

In one run the loss was noticed after 1.4 s, and the plan that took the host back through the tunnel was saved after 3.2 s.

**A fix that failed.** Each request first opens a sender, which takes a commit and a trip through the tunnel. A trial build kept one open from an earlier request.
Three runs then took 5.2 to 5.6 s, against 6.8 to 7.0 s. That is still late, does nothing for a first request, and would share a sender between callers with different rights, so it was not kept.

**Test.** `TestASingleSendFromAfarPassesACutLinkInFiveSeconds` is the expected failure.
