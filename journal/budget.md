# Drains keep to one budget for each host

**This has been undone,** for the reasons in [the cost of a drain](drain-cost.md).

**Decision.** On a host with many busy Bodies, leaders read backlogs from the disk at a rate that all of them share. It grows while the host's waves are quick, and shrinks while they queue.
A backlog that a return has set going is also sent within 3.5 s whatever the budget says, since the five seconds go first. Drains no longer have precedence on the host's loops.

## The problem

After [backlogs were handed over by number](backlogs.md), no recovery was late at 15 Bodies a core, but healthy Bodies left up to 15% of their inputs unserved.

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --dir /dev/shm

We sampled each process every second, and profiled the five seconds after the wake. The calm takes about two of the four cores. After the wake all four were full for three to four seconds, and healthy values took 1 to 1.5 s.
Leaders sent all 160 MB of backlog at once, since each of 1,500 readers has its own credit. That costs about three core-seconds, over half of them in the readers.
The woken host also spent 0.5 s of its first second on the handshakes of 454 calls that had been given up while it slept. It now asks the kernel first whether the caller is still there.

## The design

Only reads from the disk count, for readers and for runners alike. The first kilobyte of each is free, so every output resumes at once. Bodies pay after each portion and take turns.
The rate starts at 4 MiB a second. Every 100 ms it grows by half if a drain had to wait, or falls by a third if most waves queued for 60 ms.
Whatever the rate, a feed has sent the square of the elapsed part of 3.5 s, since a return's first second belongs to elections and catching up. A drain that outlasts the five seconds keeps to the budget again.

**Copies are not in the budget,** though that was the plan. They never wait for it, so they go first, and drains yield to them through the queue. With drains held back, copies at full speed left healthy values under 0.65 s, so we saw nothing to gain.

## What was tried

All runs are on four cores of a 32-vCPU Intel Xeon VM, whose other cores were from a fifth to nearly all busy. **Equal runs differ tenfold in what is unserved,** so single runs are only hints. Semicolons separate runs.
*New* is the slowest new value, *any* is when the last output delivered anything, and *unserved* is for healthy Bodies in the 15 s after the wake. All but the rows *before* skip the dead handshakes, whose own gain was not measured.

| 60 Bodies | Violations | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| Before; the second was profiled | 0; 0; 0 | 2.6; 3.3; 2.8 | 2.1; 2.5; 2.2 | 0.1; 13; 4.2 |
| Drains without precedence | 0 | 2.4 | 1.8 | 6.8 |
| A fixed 1 MB a second for each host | 560 | 25 | 25 | 0 |
| A fixed 15 MB a second | 8 | 5.8 | 5.8 | 0 |
| A budget that is cut at a queue of 150 ms, with no deadline | 0 | 2.1 | 1.4 | 0 |
| Cut at 60 ms, with the deadline | 0; 0 | 3.8; 3.4 | 1.7; 1.1 | 8.9; 0.7 |
| That, without classes, rests or a drain's windows | 0 | 3.6 | 1.9 | 0 |
| *From here on, snapshots leave the backlog out.* Before | 0 | 2.6 | 2.4 | 1.6 |
| The budget | 0 | 2.9 | 1.5 | 0 |
| That, without classes, rests, a drain's windows or idle plans | 0 | 4.6 | 4.0 | 3.1 |
| Before, in turns with the next row | 0; 0; 0 | 3.0; 3.2; 2.7 | 3.0; 3.0; 2.2 | 10; 8.8; 3.8 |
| **The budget, without a drain's windows** | 0; 0; 0 | 3.8; 3.3; 3.4 | 2.2; 1.8; 2.2 | **2.6**; 0.4; 0.2 |
| That, with seeds 8101 to 8105 | 0 | 2.3–3.0 | 1.2–1.8 | 0; 0.02; 0; **1.04**; 0 |

So the target of 1% was met in six runs of eight, and new values come about half a second later. In the one slow run that we traced by Body, the delay was in the first second, on the host that led most of them, and so before most of the drain.

At 72 Bodies the work of a return nearly fills the five seconds, and the two aims conflict. These runs are from before snapshots left the backlog out.

| 72 Bodies | Violations | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| Before | 0; 0 | 4.3; 3.9 | 3.3; 2.9 | 23; 20 |
| Cut at 150 ms, to three quarters of what was used | 0 | 4.8 | 2.1 | 0.1 |
| Cut once for each queue, from 8 MiB a second, beside tests of ours | 11 | 6.1 | 2.2 | 15 |
| That, lifted from 2.5 to 5 s after the return | 1 | 5.2 | 2.7 | 12 |
| **Cut at 60 ms, with the deadline** | 0 | 4.3 | 1.7 | 14 |
| The last two without classes, rests or a drain's windows | 2; 2 | 5.8; 5.6 | 5.3; 3.6 | 19; 17 |

The first budget fell to its floor on waves that had queued before its last cut, and then left cores idle for two seconds. Its good figure may be luck, and we did not repeat it.
Waves are also a weak signal. A host sees only a few in 100 ms, and none shows a queue in a reader's process.

## On a machine of its own

**These runs are worse than those above.** The budget spares healthy Bodies somewhat, and outputs resume sooner. But new values come later, and more of them miss the five seconds.

*Before* is `1a0b75b9`. *After* is `d9a316ae`, which also has [thin snapshots](segments.md), so no change is measured by itself. They took three turns each on a VM with 32 vCPUs of an AMD EPYC that ran nothing else.
Eight fleets ran side by side, each under `taskset` on four cores, with its own `--machines 127.0.0.1:PORT` and the command above. Files were in memory unless a row says otherwise. No run lost a value or left one unknown.

The first turns were disturbed. The VM's cores waited for their host for 84 s in all before, and 119 s after, against 3 to 21 s in the other turns. An input in the calm cost 7 to 13 µs in both builds.

| Ten new seeds, 30 runs: median (worst) | Late recoveries | New, s | Any, s | Unserved, % | Runs under 1% |
|---|---|---|---|---|---|
| Before | 2, in 2 runs | 2.8 (5.7) | 2.5 (5.4) | 1.6 (35) | 14 |
| After | 11, in 2 runs | 3.5 (7.8) | 2.3 (4.0) | 1.0 (31) | 15 |

| Seed | Late | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| 389948295: before | 1; 0; 0 | 5.6; 3.9; 4.4 | 4.9; 2.7; 4.0 | 20.6; 9.8; 10.2 |
| After | 5; 0; 0 | 7.2; 3.9; 4.9 | 2.4; 2.4; 2.9 | 15.1; 2.1; 6.6 |
| 389948295, on the disk: before | 0; 0; 0 | 5.0; 4.4; 4.2 | 4.8; 4.0; 4.0 | 19.1; 8.6; 7.8 |
| After | 6; 0; 0 | 6.1; 3.9; 4.0 | 4.3; 2.6; 3.0 | 24.2; 0.8; 8.1 |
| 111581: before | 1; 0; 0 | 5.7; 3.1; 2.9 | 5.4; 3.1; 2.7 | 0.0; 0.0; 0.0 |
| After | 0; 0; 0 | 4.0; 3.2; 3.1 | 3.0; 2.2; 1.9 | 0.0; 0.0; 0.0 |
| 137770: before | 0; 0; 0 | 3.3; 3.1; 2.6 | 2.9; 2.6; 2.3 | 7.6; 1.2; 3.4 |
| After | 0; 0; 0 | 4.4; 3.3; 3.5 | 2.9; 1.9; 1.0 | 1.8; 0.0; 0.0 |
| 197540: before | 0; 0; 0 | 4.7; 3.2; 2.7 | 4.5; 2.6; 2.5 | 14.8; 5.9; 2.1 |
| After | 0; 0; 0 | 4.9; 3.7; 3.6 | 3.7; 2.5; 2.4 | 14.4; 3.8; 0.5 |
| 263553: before | 0; 0; 0 | 2.5; 2.5; 2.3 | 2.4; 2.5; 2.3 | 0.0; 0.1; 0.0 |
| After | 0; 0; 0 | 3.5; 2.8; 3.5 | 3.0; 2.3; 3.2 | 1.4; 1.1; 1.3 |
| 335902: before | 0; 0; 0 | 5.0; 4.8; 3.5 | 3.9; 3.6; 2.8 | 35.1; 14.7; 13.7 |
| After | 10; 1; 0 | 7.8; 5.7; 3.5 | 4.0; 3.4; 1.9 | 30.9; 2.5; 1.1 |
| 464360: before | 0; 0; 0 | 2.7; 2.1; 1.6 | 2.3; 2.1; 1.6 | 0.0; 0.1; 0.0 |
| After | 0; 0; 0 | 2.9; 2.2; 1.9 | 2.9; 2.2; 1.9 | 4.2; 0.0; 0.0 |
| 484899: before | 0; 0; 0 | 2.7; 2.9; 2.6 | 2.6; 2.8; 2.4 | 0.0; 0.2; 0.0 |
| After | 0; 0; 0 | 4.3; 3.6; 3.5 | 4.0; 1.9; 1.9 | 0.9; 0.0; 0.0 |
| 542776: before | 1; 0; 0 | 5.3; 2.4; 2.3 | 5.1; 2.4; 2.3 | 7.8; 2.1; 0.1 |
| After | 0; 0; 0 | 3.6; 2.9; 2.8 | 2.2; 1.9; 1.8 | 10.0; 0.5; 0.0 |
| 906422: before | 0; 0; 0 | 3.1; 2.7; 1.9 | 2.6; 2.3; 1.5 | 3.0; 0.2; 3.2 |
| After | 0; 0; 0 | 4.5; 3.2; 2.9 | 2.5; 2.0; 1.7 | 11.7; 0.1; 0.0 |
| 922199: before | 0; 0; 0 | 3.4; 2.8; 2.5 | 3.1; 2.4; 2.4 | 16.0; 8.4; 5.0 |
| After | 0; 0; 0 | 4.8; 3.5; 3.4 | 3.8; 2.4; 1.9 | 17.0; 2.4; 2.5 |

The command of [crowded hosts](bugs/crowded-hosts.md#one-late-recovery-from-end-to-end) ran beside those, on the disk. Its unserved share is for the churn.

| Storm and churn | Late | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| Before | 0; 0; 0 | 4.4; 4.2; 3.5 | 4.0; 4.0; 3.1 | 2.0; 0.2; 1.3 |
| After | 13; 0; 0 | 8.8; 3.6; 3.9 | 5.3; 2.1; 2.9 | 3.6; 0.1; 0.3 |

The newer lab also times outputs that are held behind another source. To rule out both that and our own crowding, two fleets ran on another such VM, with `--skip-held` after. The waits for the host were 6 to 19 s before, and 8 to 28 s after.

| Seed | Late | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| 389948295: before | 1; 0; 0 | 5.3; 4.4; 4.5 | 4.6; 3.3; 3.7 | 18.1; 21.0; 16.6 |
| After | 0; 1; 0 | 4.9; 5.2; 4.6 | 2.4; 3.8; 2.8 | 11.7; 14.0; 13.7 |
| 335902: before | 0; 0; 0 | 4.4; 4.3; 4.2 | 2.8; 2.9; 4.1 | 18.1; 19.2; 15.0 |
| After | 1; 1; 0 | 5.2; 5.2; 4.0 | 2.9; 2.9; 2.9 | 18.7; 6.3; 4.7 |

### A deadline of one second

We suspected that the deadline of 3.5 s uses up the margin. So `d9a316ae` took three turns with a copy whose `sendTime`, in `leader/drain.go`, was 1 s. Four fleets ran side by side, two of them with a sleep of 120 s.
The first turns waited 20 and 24 s for the VM's host, and the others under 3 s. No run lost a value.

| Sleep, seed and deadline | Late | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| 120 s, 389948295: 3.5 s | 14, 14; 10, 6; 13, 10 | 7.7, 8.4; 7.3, 6.7; 7.9, 7.0 | 3.9, 3.4; 2.9, 2.6; 5.0, 2.9 | 14, 21; 11, 8.6; 7.8, 9.2 |
| **1 s** | 8, 0; 0, 0; 0, 0 | 5.3, 4.9; 4.6, 4.4; 4.4, 4.6 | 4.3, 3.6; 3.5, 3.5; 3.1, 3.5 | 8.5, 9.7; 5.0, 7.0; 5.3, 5.5 |
| 40 s, 389948295: 3.5 s | 10; 0; 0 | 9.4; 3.7; 3.1 | 5.0; 2.1; 1.6 | 37; 0.4; 0.0 |
| **1 s** | 0; 0; 0 | 4.8; 3.1; 2.4 | 4.6; 2.5; 2.3 | 14; 2.2; 1.7 |
| 40 s, 335902: 3.5 s | 8; 0; 0 | 6.0; 3.7; 3.4 | 3.8; 2.7; 2.0 | 30; 0.7; 1.1 |
| **1 s** | 0; 0; 0 | 4.1; 2.7; 2.5 | 2.7; 2.1; 2.2 | 12; 1.5; 1.2 |

The shorter deadline had 8 late recoveries in one run of twelve, against 85 in eight runs. After 120 s it also spared healthy Bodies more. After 40 s, in the undisturbed turns, it left 1.2 to 2.2% unserved against 0 to 1.1%.
It has not been run with the tests, the other seeds or the churn.

### The cost elsewhere

These ran beside the two fleets, on cores of their own and on the disk. The CPU of the first two includes the client's.

    taskset -c 30,31 bodylab bench --losses 0 --duration 12s --cores 2 --seed 7101 --shape SHAPE
    taskset -c 24-29 go run ./devices --seed 7101 --duration 6s    # in bench

| | CPU an input, µs | p50, ms | p99, ms |
|---|---|---|---|
| `reference`: before | 117; 126; 108 | 2.2; 3.6; 4.2 | 5.6; 8.7; 8.0 |
| After | 113; 151; 146 | 4.5; 2.7; 2.5 | 9.9; 6.8; 6.0 |
| `mixed`: before | 132; 156; 162 | 7.8; 8.7; 8.6 | 14; 17; 17 |
| After | 158; 155; 152 | 8.5; 8.6; 8.2 | 16; 16; 16 |
| MQTT at 100 a second: before | 1,670; 2,104; 2,134 | 1.7; 2.1; 2.3 | 3.4; 4.6; 4.5 |
| After | 2,200; 2,152; 1,948 | 2.5; 2.3; 2.1 | 5.6; 5.0; 3.7 |
| At 1,000: before | 727; 923; 893 | 1.3; 2.1; 1.9 | 3.3; 5.8; 5.0 |
| After | 924; 908; 900 | 2.4; 2.6; 2.0 | 8.1; 8.3; 5.7 |
| At 5,000: before | 226; 246; 238 | 3.5; 4.0; 3.2 | 9.6; 11; 7.2 |
| After | 248; 246; 237 | 3.8; 4.4; 3.4 | 11; 13; 8.6 |

MQTT's latency was higher in most turns, but so was the wait for the VM's host, and we did not separate the two.
`reference` looked dearer, so it ran again on a third VM, for 8 s with files in memory. Each turn had the seeds 7100 to 7103 side by side.

| `reference` | CPU an input, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before | 124, 134, 120, 118; 133, 129, 133, 125; 129, 131, 134, 132 | 1.9–2.1 | 3.1–5.0 |
| After | 133, 129, 128, 127; 129, 122, 134, 130; 149, 150, 127, 146 | 1.9–2.1, and once 3.7 | 3.6–4.7, and once 7.8 |

The median is 130 µs before and 129 after. The last turn after was an eighth dearer, for a reason that is not known.

## Components that compute

To measure those, we turned off the handing over by number, so that all 4.9 million values passed through runners.

| 60 Bodies | Violations | New, s | Unserved, % |
|---|---|---|---|
| Before | 7 | 6.1 | 11 |
| The budget | 9; 14 | 6.2; 9.7 | 11; 20 |
| **The budget, without a drain's windows** | 4; 15 | 5.6; 9.0 | 0.9; 6.9 |

The budget alone gained nothing, since the deadline sends such a backlog at once. [The wider windows and slices of a drain](returns.md) then let runners take it in large steps. Without them, credit follows the queue as it does for other work, so they are gone.
An earlier single run had 20 violations without them and 7 with. New values [stay late](bugs/return-behind-a-backlog.md) either way.

## What stays

The scheduler's classes and rests, and idle plans, were meant to go too. But the budget does not cover a replica that replays its log, which is what they hold back, and the runs above were mostly later without them.
A storm on 47 of 60 Bodies, with seed 1, agreed. Untouched Bodies left 0.9% unserved after the return, 2.1% without rests, and 2.7% without all three, in one run each. The wait of copies for a drain was not tried again.

**Tests.** `TestABacklogKeepsToTheBudgetAsFarAsThePromiseAllows`, in the simulator, fails without the pacing, and without the deadline. `TestFaultsLoseNothingWhileBacklogsWaitForTheBudget` strikes while feeds wait.
Both use a stand-in for the budget, which `TestDrainsShareWhatTheHostCanSpare` runs against a model of a queue.
