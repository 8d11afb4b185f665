# After a long absence, new values wait behind the backlog

**Found by** `bodylab chaos --mqtt --seed 813077109` at `ca103315`, with six hosts on four shared cores. **It is open.** No value was lost or wrong.

**How it shows.** A host woke from a pause of 40 s, and its plan came in 0.2 s. Yet six outputs delivered nothing new for up to 10 s. The same pause of another host cost 0.1 s.

**Cause.** That host alone offered `gpu`, which some path to every output needs. So about 80,000 inputs were saved and waited for it, and this program makes nine deliveries of each.
Promise 3 puts a new value behind them all. Promise 4 leaves that time out, but `chaos` and `fleet` count it, and a user waits for it.

The pause was played again alone, on two shared cores, with each process profiled. Among three hosts, the paused one alone offers `speaker`.

| Hosts | Old values first came after | Old deliveries | Their pace, a second | A new value came after |
|---|---|---|---|---|
| 6 | 1 s | Over 610,000 | 45,000, rising to 130,000 | 10.7 s |
| 3 | 1 s | Over 640,000 | 80,000 to 190,000 | 6.2 s; 6.8 s without profiles |

Deliveries never stopped. The hosts and the lab took 1.3 to 1.8 of the two cores, which others also used, and the lab's share of that was a quarter. Two earlier runs with three hosts, on other cores, took 1.9 and 3.3 s.

**Why it was not fixed.** The profile is flat: runners take 14% of the hosts' time, the state store's compactions and flushes 13%, applying the log 7% and reading the store 6%.
Any gain there would only move the length of absence at which this shows. Refusing values once a few seconds' worth have gathered would end it, but values are meant to wait for a sleeping device.

**A later search for a wait** found only work. Three hosts and a reader shared two cores, with 300,000 values in front of one component on the paused host. These are single runs:

| That component | Seconds until the last value came, on loopback | At round trips of 20 ms |
|---|---|---|
| A `map` | 0.29 | 0.34 |
| A `fold` of 20,000 keys | 0.70 | 0.38 |
| A `map` on one of two paths that meet | 0.33 | 0.33 |
| A `map` that reads a variable | 0.46 | 0.52 |
| A `delay`, which stores each value | 6.0 | 5.2 |

Distance adds next to nothing, so no window is too narrow. The `delay` kept both cores busy, and over half of another host's time went to checkpoints of its keys. The command below stalled for 3.7 s that day.

**A fix that failed.** Commit `e2172342` shut the inputs once 2,000 values waited for a component without a host. Of 60 simulated seeds, 12 had been late, and now one was, at 8.9 s. With a bound of 200, that seed still took 6.7 s.
But values must wait for a sleeping device, and `TestAHostStaysSmallWhateverWaitsForIt` could no longer send its backlog. A refused reading is worse than a late one, so it was undone.

**What has been mended.** Values that wait for an `output` or `display` are now [handed over by number](../backlogs.md). Those that wait for a component that computes are not.
[Pacing them](../drain-cost.md#pacing-tried-again) hardly spared their neighbours, and made new values later.

**Test.** `TestNewValuesFlowSoonAfterTheOnlyHostOfANeedReturns`, in the simulator, is marked to fail. About one seed in five shows it. On real processes, use two cores:

    bodylab chaos --mqtt --seed 813077109 --hosts 3 --faults long-pause --episodes 1
