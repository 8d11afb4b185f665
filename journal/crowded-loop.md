# A loop on a crowded machine

**While a host with many busy Bodies lacks cores, and its waves are as long as they get, its loop keeps their rounds and their writes on one thread, until that is nine tenths full.**
In trials that saved 2 to 12% of the hosts' CPU in a full fleet.

## The problem

[The loop](rounds.md) times its jobs by the clock. On a full machine most of that time is spent waiting for a core, so jobs seemed slow. Over half of all rounds moved to other goroutines,
and the guard kept replacing a driver that had only been preempted. Each of those woke a thread, which joined the same queue. Go's scheduler and its monitor took 7% of a fleet's CPU, and growing new stacks another 1%.

The host already knew when it was *crowded*, for [the length of its waves](returns.md). The trials told the loop too.

| | Otherwise | Crowded |
|---|---|---|
| A job always runs apart if it usually takes | 1 ms | 12 ms |
| Shorter ones do once the driver is busy for | 40% of its time | 90% |
| A job that blocks holds the others up for | 4 to 8 ms | 24 to 48 ms |
| A flush writes this much to a peer itself | 64 KiB | 1 MiB |

## Trials

Fleets ran at once on a quiet 32-core VM, each on cores of its own, with four processes to a core and one disk for all. `ef30ab8b` has the switches and the script. Cells are the hosts' cores, in every run.
**The disk was overloaded in the first two columns and in the churn,** so that 3 to 65% of the inputs were not served in time, and the checker reported 9 to 11 violations in each fleet of the last two columns, the unchanged one included. Their kinds were not kept.

| Design | Calm, 24 Bodies on each of 4 cores | The same with 26 | 22 on each of 8: calm, storm, churn | Worst recovery in the storm; the churn, s |
|---|---|---|---|---|
| As it was | 2.84, 2.64 | 3.02 | 5.63, 5.24, 5.62 | 1.2; 4.7 |
| Rounds stay on the driver | 2.68 | 2.72 | | |
| **And so do large writes** | 2.52 | 2.79, 2.69 | 4.94, 5.16, 5.39 | 0.5; 3.0 |
| That, however full the driver is | 2.67 | 3.00 | 5.11, 5.32, 5.36 | 1.9; 3.4 |
| That, and only the heap's new part is [moved into huge pages](huge-pages.md) as it grows | 2.59 | 2.81 | | |
| That, with no huge pages | 2.51 | 2.82 | | |
| That, with a timer slack of 0.4 ms, to slow Go's monitor | 2.57 | 2.84 | | |

The last four rows each differ from the bold one in one thing, and none was kept. The price is latency in a calm that has room: its p50 rose from 186 to 227 ms, and its p99 from 410 to 492.

**A wrong turn.** The first trial ran both fleets on the same cores, and showed 29% less CPU. But the fleet with fewer threads also got a smaller share of those cores, and so made longer waves.
Beside other programs' threads, a host does need more threads to get its share. That is why a full driver still hands jobs on.

## When it applies

Being crowded proved too wide a condition. `ce90e549` paused the hosts of 60 Bodies a few times, on 16 cores of a VM that was itself short of processors. Some seconds later, p99 was 63 ms with this mode and 46 without, in one pair.
Beside an older build on the same cores, p99 was also up to twice as long, though other changes came between those two.

So the mode is now a last resort: the host must be starved, and already hold waves for the full 300 ms. The overloaded fleets of the table were in that state, to judge by their latency. **The gain was not measured again under the narrower rule.**
A shared host with 16 peers or more [now has the mode always](wave-cost.md#what-each-change-gains-by-itself).

## What such a fleet writes

With 48 Bodies at full rate, after the first minute, each wrote 0.96 MB a second over its three holders.

| | Share |
|---|---|
| New log, in frames of about 44 KB | 85% |
| Log copied forward out of old segments | 5% |
| Checkpoints: Pebble's journal, tables and files of large values | 10% |

That is 55 bytes for an input on each holder, most of them the value itself. So 24 Bodies on each of 32 cores need a disk that takes 740 MB a second, and the store has at most 15% of that to give.

Logs that are trimmed in turn take twice their bytes in the shared segments, which was just where copying began. On a disk with ample room it now begins at three times.
In one run each, copies fell from 2.4 to 0.4 MB a second, of 46 in all.
