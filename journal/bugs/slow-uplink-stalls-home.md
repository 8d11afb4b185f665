# A slow uplink to the remote holder stalls a home

**Found by** an independent tester (a model), on co-ops and shared hosts. It is still open.

**How it shows.** A home with two holders and a remote one took 5,000 values of 100 bytes a second, behind an uplink of 3 Mbit/s with a queue of 25 kB. Saves that had taken 0.01 s kept stalling for seconds, though no host had failed.
With larger values one took 12.8 s, and at 1 Mbit/s values were refused. With the uplink cut, all was well. It did not show with a queue of 100 kB, and nobody has traced why.

**Cause.** The leader holds inputs to the pace of the slowest holder that still follows the log, so that the next loss need not wait for it. `Leader.replication` counts a remote holder among those.

**No fix has been tried.** `Steward.Chasers` already spares a remote holder that is catching up while the home has a majority. The same exception could apply here, at the price of a longer wait if a holder at home is then lost.

**Test.** `TestAHomeSavesAsFastWithASlowUplinkAsWithNone` is marked to fail.
In that simulated home, a save took 8.8 s with the uplink slow, and 0.4 s with it cut.
