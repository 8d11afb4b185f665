# A slow uplink to the remote holder stalled a home

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** A home with two holders and a remote one took 5,000 values of 100 bytes a second, behind an uplink of 3 Mbit/s with a queue of 25 kB. Saves that had taken 0.01 s kept stalling for seconds, though no host had failed.
With larger values one took 12.8 s, and at 1 Mbit/s values were refused. With the uplink cut, all was well. It did not show with a queue of 100 kB, and nobody has traced why.

**Cause.** The leader holds inputs to the pace of the slowest holder that still follows the log, so that the next loss need not wait for it. `Leader.replication` counted a remote holder among those.

**Fix.** A remote holder sets no pace while the home has a majority without it (`limits.Replica.Spare`). One that is catching up was already spared so.
In the tester's case the slowest save fell from 12.4 s to 0.04 s, and all 200,000 values went in, against 151,100.

**Cost.** The remote holder falls behind by all that the uplink does not carry, as it does when that is cut, and `status` says that the Body survives no loss. If a holder at home is then lost, saves wait until the remote one has the rest of the log, or a copy of the state.
No design avoids both waits: these values alone are 4 Mbit/s, so on 3 Mbit/s either a quarter of them waits at the input, or each minute adds 20 s to the log that is still to be sent.
We chose to wait after a fault, and not on every busy day. These are single runs, after 20 s of that load on the slow uplink:

| Killed | The next save came, before | Now |
|---|---|---|
| The leader | 1.0 s | 10.3 s |
| The other holder at home | 11.7 s | 10.1 s |

**Test.** `TestAHomeSavesAsFastWithASlowUplinkAsWithNone` failed before: in that simulated home, a save took 8.8 s with the uplink slow, and 0.4 s with it cut.

**The fix hid the lag from `health`.** Another tester (a model) found that. The slowed senders had been reported as `overloaded`, and now nothing was.
The leader now lists that trouble, with its own words, once a remote holder has been in touch but behind for 10 s. A member's own list of unfit holders would have needed no leader, but it has no age, so `health` would fail at each reconnection.
`TestARemoteHolderThatStaysBehindIsATrouble` fails without it.

A third tester (a model) showed that a trial took this trouble for its binary's fault, so a slow uplink undid a sound upgrade. Trials now leave it out.

At first they knew it by its words. It now has a kind of its own, `behind`, with its own age, so the page no longer says that the Body refuses values.
`TestARemoteHolderThatFallsBehindFailsNoTrial` fails if that kind counts. The same trial on real hosts, with syncs of 1.2 s at the remote holder, failed without the rule and passed with it. It took 50 s, and so is not in the suite.
