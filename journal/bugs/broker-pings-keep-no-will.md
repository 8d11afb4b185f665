# A device that only pings lost its will to a neighbour

**Found by** an independent tester (a model), with a record of requests. It came with a fix after `776ca872`, and was never released.

**How it showed.** Two detectors shared a will. The second connected during an election. The first had its pings answered for 20 s, and then died. Its will was withheld, and a report said falsely that its host was lost.

**Cause.** Since `62d35ddb`, a new client with the same will stands for each connection that was out of the leader's reach when it came, until that connection speaks again.
But a host answered pings itself, so the leader never heard such a device speak.

**Fix.** After it has found a leader, a host passes on each connection's pings until one has gone more than a second later. The very first would not do, since the broker takes what comes in that second for old packets.

**Cost.** About one commit for each idle device after each election.

**Test.** `TestADeviceThatOnlyPingsKeepsItsWillThroughAnElection`, which failed before.

**Still open.** A device that dies before its next ping looks like one that came back under a new id, so its will is withheld and reported. No fix has been tried. `TestADeviceThatDiesBeforeItsNextPingKeepsItsWill` is marked to fail.
