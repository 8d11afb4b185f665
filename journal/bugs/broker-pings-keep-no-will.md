# A device that only pings lost its will to a neighbour

**Found by** an independent tester (a model), with a record of requests. It came with a fix after `776ca872`, and was never released.

**How it showed.** Two detectors shared a will. The second connected during an election. The first had its pings answered for 20 s, and then died. Its will was withheld, and a report said falsely that its host was lost.

**Cause.** Since `62d35ddb`, a new client with the same will stands for each connection that was out of the leader's reach when it came, until that connection speaks again.
But a host answered pings itself, so the leader never heard such a device speak.

**Fix.** After it has found a leader, a host passes on each connection's pings until one has gone more than a second later. The very first would not do, since the broker takes what comes in that second for old packets.

**Cost.** About one commit for each idle device after each election.

**Test.** `TestADeviceThatOnlyPingsKeepsItsWillThroughAnElection`, which failed before.

## A device that died before its next ping

The leader cannot tell an election from a long absence of the host, since it starts with every host out of reach.

**Fix.** From version 5, a host says at the end of a connection whether it has been without the broker for over a second since it last passed on a ping. If not, no failover can have made the device leave, and its will is published.
A connection that ends in the first second after the election still counts as lost in it.

**A mistake.** Commit 8451114a took the host's word alone. An independent tester (a model) paused a host for 3.5 s, which it did not notice, and a device that had moved was marked offline.
The leader must now agree: the newcomer came in its term, and the host reached it within half a second and has not been lost since. `TestAHostThatDoesNotKnowOfItsPauseCostsNoDeviceItsTwin` guards that.

| Option | Why not, on paper |
|---|---|
| Asking only how soon the host reached the new leader | After an outage of the whole network every host is prompt, though devices have had time to give up. |
| Probing the old connection with TCP keep-alives | A proxy answers those, and so does a socket whose closing packet was lost in the cut. |

**Tests.** `TestASilentDeviceKeepsItsWillThroughAnElection` failed before. `TestADeviceThatDiesBeforeItsNextPingKeepsItsWill` has the broker's half.

**What no broker can do.** A host is cut off for three seconds. In one run its device gives the connection up and comes to another host under a new id. In another the device loses power, and a neighbour with the same will connects.
Each shows one silent connection and one new one, but only the second calls for the will. The broker withholds it, and reports that. It does the same if the device dies after such an absence and before its next ping, since it has then heard no more.
