# A client never reached a host that took over three seconds to greet it

**Found by** the developers (models), in tracing values that had no outcome for 30 s on [crowded hosts](crowded-hosts.md).

**How it showed.** In a storm among 300 Bodies on two cores, some Bodies had a leader and were saving plans, while their clients said "no host of this Body answers" with a timeout as the cause.

**Cause.** Each dial had 3 s for TCP, TLS and the hello, and was then begun afresh. A host or a link that always needs longer was never reached, and did the work of each handshake for nothing.

**Fix.** A dial that runs out of time is followed by one of 20 s, beside the short ones. Making them all longer was ruled out: a paused host accepts a connection and says nothing, and the search would wait for it while another host came back.

**Cost.** One more pending connection to each member that does not answer, while a client is searching.

**Single requests** still failed after 3 s. One that has reached no host, and met a silent one, now dials for 20 s more. Meanwhile it tries each address that refuses once a second, so a host that returns is not missed.
Once some host has answered, the others get only the short dial, so a minority's refusal is as quick as before. The cost is that a command whose hosts are all paused or out of reach fails after 23 s, or its `--timeout`, where it took 3 s.

**Tests.** `TestAClientReachesAHostThatIsSlowToGreet` and `TestASingleRequestWaitsForItsOnlyHostToGreet`, which failed before. The second now demands an answer, where its marked form only demanded a wait.
