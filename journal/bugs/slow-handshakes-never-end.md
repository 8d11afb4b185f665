# A client never reached a host that took over three seconds to greet it

**Found by** the developers (models), in tracing values that had no outcome for 30 s on [crowded hosts](crowded-hosts.md).

**How it showed.** In a storm among 300 Bodies on two cores, some Bodies had a leader and were saving plans, while their clients said "no host of this Body answers" with a timeout as the cause.

**Cause.** Each dial had 3 s for TCP, TLS and the hello, and was then begun afresh. A host or a link that always needs longer was never reached, and did the work of each handshake for nothing.

**Fix.** A dial that runs out of time is followed by one of 20 s, beside the short ones. Making them all longer was ruled out: a paused host accepts a connection and says nothing, and the search would wait for it while another host came back.

**Cost.** One more pending connection to each member that does not answer, while a client is searching.

**Left.** The request that meets the first 3 s still fails, with that reason, as do commands that make one request.

**Test.** `TestAClientReachesAHostThatIsSlowToGreet`, which failed before.

**Still open.** No fix has been tried for single requests, which could get the longer dial too. `TestASingleRequestWaitsForItsOnlyHostToGreet` is marked to fail.
