# An output's backlog overflows a connected subscriber's queue (open)

**Found by** an independent tester (a model), on the Body's broker.

**How it shows.** The host of an `mqtt_out` was away while 2,000 values of 5 KB were saved, in a Body with a limit of 64 MiB. When it returned, a subscriber at QoS 1 that took 2 ms for each message lost 912 of them.
`errors` gave the count. With the default limit, it takes a backlog of 256 MiB.

**Cause.** The broker publishes an output's values as fast as it can read them, and one session's queue holds a sixteenth of the Body's limit.

**Fix.** Not attempted. If the output waited for a subscriber that is behind, one slow dashboard would delay every other device on that output; see [the broker's design](../broker.md).

**Test.** `TestAnOutputsBacklogWaitsForAConnectedSubscriber` is an expected failure.
