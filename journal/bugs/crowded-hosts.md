# Hosts with no time to spare recover late

**Found by** earlier runs of [the fleet](../fleet.md#the-large-run). **It is open.** No run lost a value.

**How it shows.** One run each, at `a857317`, on a machine that others were loading too:

| Case | Cores | Result |
|---|---|---|
| 60 Bodies at 5,000 values a second lose a holder, 1 s after another is back from 10 s away | 6 | 3.3 to 3.6 s |
| The same with 90 Bodies | 6 | **5.1 to 7.6 s**, against 0.5 s for a loss with no return before it |
| 40 Bodies are offered about seven times what they can save, and a storm comes | 6 | **5.5 s** in one of 10. Its plan came after 2.1 s. |
| A storm among 300 Bodies | 2 | **68 violations**: recoveries of up to 20 s or more, and values with no outcome for over 30 s |
| Members of 65 busy Bodies of 84 return at once | 6 | Every loss was in time, but untouched Bodies had values of **2.6 s**, and 13% of their inputs were not served |

**Cause,** from [earlier profiles](../catch-up.md#a-host-that-restarts-with-sixty-busy-bodies). A host that returns must replay its logs and take in what it missed, for every Body at once, before a commit can count on it.
That needs processor time which the load already takes. [Ordering that work](../return-order.md) has shortened the wait, and not ended it.

**A fix that failed.** Checkpoints after a quarter as much log, and every 10 s, shorten the replay. The 90 Bodies then took 6.7 to 8.2 s, so it was not kept.

The simulator shows all four cases, with 8 to 12 Bodies on very slow hosts. These were tried there, and none was kept. Each figure is the late runs of 18; for the mass return, those in which an untouched Body's value took over 1 s.

| Tried | Loss after a return | Overload | Storm | Mass return |
|---|---|---|---|---|
| Before | 3 | 10 | 2 | 15 |
| A Body that recovers gets 64 times the others' share, not 8 | 2 | 5 | 5 | |
| It gets no more than they do | | | 2 | 10 |
| Catching up is never held back | 4 | | | |
| It rests over three times as long, and after shorter turns | | | | 13 |
| A host asks a third as much patience for its stalls | | 10 | 2 | |
| Connections hold half as much | 4 | 8 | | 16 |

More precedence helps a Body that recovers, and less helps its neighbours. No setting ended a miss.

**The values with no outcome for 30 s** were traced in one more storm on two cores. The lab reports such a wait when the outcome comes, so each had one. There were two causes.

- The lab shares those cores, and judges by its schedule. It restarted one host 27 s late, and counted that time as "with a majority up".
  It also brought faults up to 7 s late, and reported values as saved without a majority, which that lateness would explain. Such a run is no test of safety.
- Clients of a Body that had a leader could not connect, since [no handshake ended within 3 s](slow-handshakes-never-end.md). That is fixed.

One storm after that fix still had such waits, and 248 violations for 535. Two runs on a shared machine do not show how much of that is the fix.

**Tests.** `TestCrowdedHosts` and `TestAReturnOfCrowdedHostsSlowsNoOtherBody`, in the simulator, have the four misses as expected failures. Tests on real processes filled their cores for minutes, and so were skipped. Three of those runs are `bodylab fleet --seed 1` with:

    --bodies 40 --full 40 --hit 20 --rate 120000 --processes 7 --tick 100ms --threads 2 --duration 8s   # on 6 cores
    --bodies 300 --processes 50                                                                         # on 2
    --bodies 84 --full 84 --hit 66 --processes 7 --tick 100ms --threads 4                               # on 6

## One late recovery, from end to end

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --hit 10 --processes 7 --tick 100ms --threads 4 --warm-up 10s --calm 10s --scenario storm,churn --duration 50s

On four cores of a busy machine, three runs of this had 9, 13 and 14 late recoveries. Every loss took under 1.7 s. In the first run, at `a68050ff`, the churn used 2.4 cores on average.
All nine followed one event: a process with members of most Bodies woke after 40 s. Another holder's machine had been lost 14 s earlier. This is Body 55:

| After the wake | What happened |
|---|---|
| 0.2 s | Its other holder stood for election. |
| 0.6 s | That holder led. |
| 4.6 s | Its plan came. No commit could do without the woken holder, which had missed 26 s at 5,000 values a second. Eighteen other Bodies waited 2.6 to 4.1 s at this step too. |
| 5.1 s | A second plan came, since the woken member had lost its leader stream. |
| 7.5 s | A third began to replace the lost holder. |
| 8.0 s | Every output had delivered a new value. |

In the second run we measured each second. For ten seconds after the wake the four cores were idle for only 2 to 5% of the time, and waited for the disk for 1 to 4%. The profiles of all hosts were flat.
So the mean load misleads: a machine that is half busy has no time to spare just when a recovery needs it.

**A fix that failed.** Commit `450bb08e` let a holder that commits wait for get a snapshot, where that is smaller than the log. Two runs had 11 and 12 late recoveries, and their plans came no sooner, so it was undone.

**The cause was the backlog** of the Bodies whose only display had slept. [Handing that over by number](../backlogs.md) ended the late recoveries in `--scenario sleep`, which plays these faults, at this density.
[A budget for drains](../budget.md) then spared more of the other Bodies' inputs, but late recoveries came back. At `d9a316ae`, three runs of the command above had [13, 0 and 0](../budget.md#on-a-machine-of-its-own), against none before the budget.
[Without that budget](../drain-cost.md#before-and-after), two runs had no violation, and their slowest recovery took 2.9 s. A third had 13 late ones, while the VM's cores waited long for their host.
