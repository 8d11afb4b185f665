# The whole fleet, once Bodies rest between waves

**The questions, written before the runs.** On one machine, [rests between waves](cadence.md) end the collapse under an even overload. Real machines are uneven, and pay for disks and a network.

1. Five machines at 15 Bodies a core: what is left there, and where does their time go?
2. Five machines cannot show a tail, and a neighbourhood's 25 processes share them. Twenty-five is the least on which each has its own, as in the whole fleet. Which kinds of violation remain there, and why?
3. Five machines refused inputs while a third of their cores idled, whenever other VMs took a third of one. A busy loop does not mimic that. Where does a wave then wait? Ten machines with counters, which switch between designs by the clock, can say.
4. Do all 12,000 Bodies then keep their promises on 800 cores?

**No saved value was missing, and no input unknown, on 800 cores or on 1,200. Neither run was clean.** There were 1,179 and 334 violations, against the 17,069 of [the last run](final-fleet.md), which had other machines that lost less to their neighbours.
What is left is late recoveries and slow replacements, nearly all beside a machine that had lost about half of its time to other VMs.

The build was `ba81867b`, and the seeds 918273645 and 564738291. The second run had the same 100 machines and 50 more, and a closing of 60 s. [The manual](../docs/fleet.md#at-full-rate) has the command and the figures. No output waited behind another source, since Bodies at full rate have no such join.
The two runs took about 380 core-hours, and the smaller ones 105.

## Where the time goes

The limits and the shares are counted [as before](where-the-time-goes.md#the-table), but here the tunnel's share is part of the two before it. The shares are percentages of the cores' time, on the nine tenths of the machines that served best.

| Phase | Limit | Half; 90%; last, s | A single one: p50; p99, s | Computing | Kernel | Of those, the tunnel | Idle, on disk | Idle | Taken by other VMs | The last tenth: taken; idle; computing |
|---|---|---|---|---|---|---|---|---|---|---|
| *800 cores:* forming | Not counted | 18; 22; 27 | | | | | | | | |
| Calm, 14 s | 240 cores, and took 409. 0.06 s for an input | | 0.12; refused | 29 | 23 | 6 | 2 | 35 | 11 | 45; 13; 21 |
| Storm: recovery | 0.1 s | 2.1; 2.9; 4.6 | 0.23; 2.9 | 30 | 23 | 6 | 1 | 34 | 12 | 40; 15; 24 |
| Return: flow | 0.1 s | 1.1; 2.7; 6.4 | 0.36; 3.1 | 29 | 23 | 6 | 1 | 33 | 14 | 42; 15; 23 |
| Return: resuming with a majority | 0.1 s | 1.1; 2.9; 7.7 | 0.70; 4.5 | | | | | | | |
| Churn, 300 s: recovery | 0.1 s | 7.1; 17; 35 | 0.39; 3.4 | 32 | 25 | 6 | 1 | 29 | 12 | 34; 19; 25 |
| Churn: flow after a return | 0.1 s | 7.1; 12; 19 | 0.36; 3.1 | | | | | | | |
| Churn: resuming with a majority | 0.1 s | 5.7; 10; 31 | 1.2; 6.9 | | | | | | | |
| Churn: replacing a member | Not counted | 38; 56; 75 | 2.5; 34 | | | | | | | |
| Closing | | 10; 13; 27 | | | | | | | | |
| *1,200 cores:* calm | 240 cores, and took 437 | | 0.09; refused | 18 | 18 | 4 | 1 | 47 | 15 | 39; 27; 16 |
| Storm: recovery | 0.1 s | 1.2; 3.4; 9.3 | 0.16; 6.4 | 19 | 18 | 5 | 1 | 46 | 15 | 44; 23; 17 |
| Return: flow | 0.1 s | 0.7; 1.9; 5.2 | 0.24; 2.4 | 19 | 18 | 5 | 1 | 47 | 15 | 35; 30; 16 |
| Churn: recovery | 0.1 s | 3.5; 8.2; 12 | 0.24; 2.1 | 22 | 21 | 5 | 1 | 43 | 13 | 33; 27; 20 |
| Churn: flow after a return | 0.1 s | 3.7; 6.5; 15 | 0.20; 2.1 | | | | | | | |
| Churn: replacing a member | Not counted | 33; 48; 74 | 2.0; 33 | | | | | | | |

A replacement's time includes waits in which the schedule leaves its Body no majority, which are no violation.

**The last were the machines that other VMs starved.** The share of inputs not served follows what those took, with a correlation of 0.70 to 0.87 on 800 cores.

| Quarter of the 100 machines | Taken in the calm, % | Not served in the calm, % | In the churn, by its own quarters: taken; not served |
|---|---|---|---|
| First | 2 | 1.7 | 5; 7.4 |
| Second | 7 | 1.7 | 10; 8.2 |
| Third | 14 | 2.2 | 14; 10 |
| Fourth | 35 | 12 | 27; 17 |

## The violations

| Kind | 800 cores | 1,200 | What the logs show |
|---|---|---|---|
| A late recovery, return or resumption | 857 | 227 | Of the 811 that the digests list, 95% had a member on a machine that lost over 40% in those five seconds. On 1,200 cores, 88% had one that lost over 60%. |
| A slow replacement, or a value with no outcome for 30 s | 322 | 107 | The first run's digests list 188 replacements, of which two new hosts had 83, on machines that lost 26 and 42% of the churn. They list 48 values, of eleven Bodies, each with a member on a machine that lost 71% for half a minute. The second run's were not read. |
| Saving without a majority; a value missing, doubled or out of order | 0 | 0 | |

We read a dozen timelines of the first run. In most, a starved member was needed for the majority or for a device, and the election, the first entry and the plan each took one to three seconds. In three, the new leader resigned within six seconds, which cost another election. Why it did was not traced.
The lab does not keep statuses, so these are from the hosts' logs alone.

## What stands in the way

1. **A machine that loses half of its time cannot follow its share of the logs and have time left.** More cores help little, since the worst of 150 machines is worse than the worst of 100. A Body with three members that store has no way round such a holder once another is away.
2. **A repair is still several writes and trips in a row,** each of which takes that machine up to a second.
3. **A restarted host checks its whole shared log before any member starts.** On a starved machine its first turn came after 3 to 4 s; that this check is the cause is [inferred](return-order.md).
4. **An input costs 5.6 µs against a floor of 4,** and 6.8 with the kernel's and the tunnels' own work. [Values](value-cost.md) had 3% to give, and [waves](wave-cost.md) about 15%.

## The runs that led there

All had 120 Bodies and ten processes on each VM of 8 cores, and the whole fleet's other flags. Each had new machines, and **what other VMs took from those decides more than the build does,** so the rows do not compare builds.

| Machines | Build (seed) | Taken by other VMs in the churn, %: mean; worst machine | Violations | Churn's recovery: p99; worst, s | Not served in the churn, % |
|---|---|---|---|---|---|
| 5 | `4e02b0f3` (77101) | 9; 14 | 13 | 1.9; 4.1 | 7.9 |
| 25 | `cb6f4fce`, with batches, counters and a free queue of 250 ms (77103) | 15; 43 | 776, of which 151 are slow replacements | 4.4; 16 | 15 |
| 25 | `1be76a30`, with counters, and that queue half of the time (77105) | 5; 20 | 35 | 2.3; 5.5 | 4.5 |

None lost a value, or had an input of unknown outcome. On five machines, twelve of the 13 followed one reboot of a busy host, whose 60 members took 14 s to come up.
Of the 625 late recoveries on 25, 87% had a member on a machine that was then losing over 30% of its time, and 76% followed a return.

## Where a wave waits

A build with counters ("Try timing each wait of a wave, and switching designs by the clock") ran a calm on ten machines. All its processes changed designs together, every 20 s, so that each design met the same neighbours. A first attempt was void, since we gave its Bodies too little time to form.
These are means in ms for the design of `4e02b0f3`, by what the machine lost in that second. The round trip is of a datagram between two small programs, and so waits for no host.

| Taken by other VMs, % | Idle, % | Round trip | Inbox | Log write | A wave |
|---|---|---|---|---|---|
| Under 10 | 46 | 10 | 1.2 | 8.5 | 38 |
| 10 to 20 | 27 | 11 | 2.2 | 14 | 51 |
| 20 to 30 | 22 | 13 | 2.4 | 17 | 56 |
| 30 to 45 | 12 | 34 | 10 | 72 | 120 |
| Over 45 | 7 | 75 | 21 | 193 | 333 |

- **The knee is at 30%,** which is about what a machine has to spare. One machine in ten stayed past it for minutes, and others passed it for 20 to 60 s.
- **The lead does leave.** The worst machine led 111 Bodies, and 60 s later one. Yet it stayed full, with the logs that it follows, the devices that only it has, and the lab's clients.
- **The disk is not the wait.** On the starved machines among 25 it took 0.7 to 1.1 ms for a write, while a busy host there took 0.3 to 3 s. Each wake-up of a thread and each pass of the loop cost tens of milliseconds.

## What each change gains

| Design | Measured | Kept |
|---|---|---|
| **The slower follower gets batches of 500 ms** on shared hosts, and heartbeats once a second (`3bbfb237`) | 60 Bodies, both builds at once on eight cores: 7.3, 6.9 and 7.3 µs an input fell to 6.8, 6.8 and 6.4, with the same latency. | Yes. That follower lags by up to 500 ms, and a commit waits at least 60 ms for it if the other is lost. |
| **A backlog of log writes stays off the loop** until it is gone (`064b2b10`) | A write on machines that lost over 45% took 114 ms against 151, and at 30 to 45%, 42 against 48. Unserved inputs were level: 10.4% against 9.7%. | Yes, since a repair is several writes in a row. That gain is inferred. |
| All log writes on a goroutine of their own, while crowded | 153 ms against 151, longer waits elsewhere, and 17% unserved against 9.7% | No |
| Never keeping a crowded loop on one thread | No steady change in any wait, and 11.8% unserved against 9.7% | No. [The opposite](wave-cost.md) was kept. |
| A free queue of 250 ms, not 80 (`0e14e2f3`) | Unserved on ten machines: 4.5% against 6.0%. On 25, through churn: 2.4% against 3.7%, but 23 late recoveries against 12. | No |

"Try keeping the log's writes off a slow loop" has the third.

**The free queue is a real trade.** A Body whose only sensor is on a starved machine meets 200 to 300 ms whatever it sends, so its rests refuse inputs for little. We therefore ran both on [the even overload](cadence.md#runs), six fleets at once on a quiet VM, with the seeds 8302 to 8307.
Only the third turn was undisturbed for both builds. In the first, the VM's host took a tenth of the longer queue's time, and in the second, two of its fleets gave no report, for a reason that was not kept.

| Bodies | 80 ms, all six seeds: violations | Third turn, 80 ms: unserved, %; worst recovery, s | 250 ms: the same | 250 ms, all seeds: violations |
|---|---|---|---|---|
| 100 | 0, 0, 0, 1, 0, 0 | 1.0, 11; 1.6, 2.7 | 0.2, 5.7; 1.5, 2.5 | 1, 6, 0, –, 0, 0 |
| 130 | 0, 6, 2, 6, 0, 0 | 5.1, 19; 2.2, 3.2 | 6.7, 17; 3.1, 4.0 | 14, 5, –, 2, 0, 0 |
| 200 | 32, 15, 38, 102, 1, 31 | 51, 67; 2.8, 5.6 | 54, 65; **24, 9.9** | 134, 175, 22, 58, 6, 31 |

The five seconds come before the inputs, so 80 ms stays. Pricing by the commit's delay, which is what a repair waits for, might give both. It was not built.

**Not built: giving a starved holder's seat to a standby.** Only a Body with exactly four members that store would gain, since three have no standby and five already have a spare. That is perhaps a quarter of them, and each swap costs two plans.

**Wrong guesses.** We took the idle cores for a sign that one thread held a busy host back, and more threads made it worse. We also expected a slow network on starved machines, whose median round trip was mostly under 100 ms while writes took seconds.

## One machine

    bodylab fleet --seed 8201 --bodies 960 --full 960 --hit 160 --processes 50 --tick 100ms --threads 4 --warm-up 10s --calm 10s --closing 20s --scenario storm,churn --duration 60s --dir /dev/shm

The builds took turns on a quiet VM of 32 cores, whose host disturbed the first run. Neither had a violation.

| Build | Not served in the churn, % | Worst recovery, s | Worst resuming, s | Saved, millions of 780 | CPU an input in the calm, µs |
|---|---|---|---|---|---|
| `4e02b0f3` | 13; 5.4; 8.0 | 3.4; 2.2; 2.6 | 3.9; 2.7; 2.8 | 585; 734; 723 | 5.6; 5.7; 5.9 |
| `064b2b10` | 1.5; 2.2; 1.8 | 1.8; 2.1; 1.6 | 2.1; 2.0; 2.6 | 754; 753; 755 | 5.6; 5.8; 5.7 |

The CPU is level because hosts spend what they save on shorter waves.

## The reproducers

`78350ae1` and `ba81867b` took three turns on a quiet VM, with five fleets at once on four cores each. Semicolons separate the seeds 8401 to 8403. The command and *served* are [as before](cadence.md#runs), and a replacement includes waits for a majority.

| Bodies | Build | Violations | Served, thousands a second | Not served, % | Worst recovery, s | Worst replacement, s |
|---|---|---|---|---|---|---|
| 70 | Release | 1; 0; 0 | 323; 308; 296 | 5.2; 3.5; 0.47 | 1.6; 3.4; 1.2 | 20; 14; 33 |
| | Today | 0; 0; 0 | 338; 308; 296 | 0.86; 3.1; 0.50 | 0.8; 2.0; 1.4 | 3.1; 14; 33 |
| 100 | Release | 19; 15; 1 | 338; 374; 399 | 29; 18; 7.4 | 6.2; 7.3; 2.9 | 28; 19; 46 |
| | Today | 0; 0; 0 | 467; 416; 425 | 3.8; 9.0; 1.6 | 1.1; 3.3; 1.5 | 4.5; 14; 33 |
| 130 | Release | 78; 85; 40 | 108; 366; 356 | 82; 39; 37 | 12; 9.8; 5.8 | 45; 43; 47 |
| | Today | **4**; 0; 0 | 533; 475; 539 | 15; 21; 4.8 | 4.1; 4.1; 2.0 | **20**; 15; 33 |
| 200 | Release | 352; 347; 203 | 11; 30; 31 | 99; 97; 96 | 15; 22; 10 | 51; 47; 50 |
| | Today | **13; 195; 6** | 447; **278**; 502 | 54; 70; 43 | **6.6; 13**; 3.1 | **25; 27; 45** |

As a share of the release's best for that seed, 130 Bodies served 127 to 158%, and 200 served 74 to 132%. The release already missed with 100, so these loads may be somewhat over 1.3 and 2 times its capacity.

The fifth fleet played [a sleep](return-order.md#a-sleep) of 40 s. **Healthy Bodies are served worse than under the release,** since inputs that used to be late are now refused, and probably more with them. That cause is inferred.

| Sleep | Violations | Slowest new value, s | Until every output delivers, s | Healthy Bodies not served, %: asleep | In the return |
|---|---|---|---|---|---|
| 40 s, release | 0 | 3.0; 3.2; 2.6 | 2.4; 2.9; 2.2 | 3.3; 0; 0.1 | 2.1; 0.5; 2.4 |
| 40 s, today | 0 | 2.4; 2.3; 2.2 | 2.0; 1.9; 2.0 | **3.0; 1.7; 1.7** | **6.4; 2.9; 2.6** |
| 120 s, today, on another VM (seeds 8501, 8502) | 0 | 2.1; 1.6 | 1.1; 0.8 | 0; 0 | **3.8**; 0.8 |

On that other VM, three fleets of 185 Bodies ran beside starved machines, as in `scripts/starved-machine`, while the two sleeps ran too. The seeds 8511 to 8513 had **42, 1 and 8** violations, and 26, 5.5 and 14% not served.
`4e02b0f3` had 20 and 10 violations there with two other seeds, so **no gain is shown on that reproducer.**

## Two holds and a longer credit, tried in pairs

Two changes had been kept without a gain of their own: sends wait while crowded hosts change their holders (`f13569d7`), and a new leader waits 4 s before it hands on (`4b360408`). We also guessed that healthy Bodies are refused after a sleep because only 200 ms of an earlier pause count toward a rest.
"Try banking a longer pause, and doing without two holds" ran all five designs at once on a quiet VM, eight fleets on 32 threads, with the seeds 9301 to 9306. The command is [as before](cadence.md#runs). So many fleets share cores, so the loads are heavier than the same numbers above.
Four fleets, two at a time, gave no report because a host ended as it started. Fleets did not reserve their ports, and two of twelve turns is what chance gives for that. They now do; the hosts' logs were not kept to confirm it.

| Design | Violations, 130 Bodies | 165 Bodies | Worst recovery against today's, in 12 pairs | Healthy inputs not served after a sleep of 40 s, % |
|---|---|---|---|---|
| Today's | 15, 3, 2, 1, 0, 5 | 22, 5, 0, 1, 41, 8 | | 33, 7.8, 33, 19, 8.0, 9.3 |
| Sends do not wait | 15, 1, 5, 0, 0, 4 | 24, 8, 3, 0, 38, 8 | Worse in 9 | |
| A new leader does not wait | 7, 1, 3, 0, 0, 6 | 24, 5, 1, 1, 30, 10 | Worse in 4 | |
| 1 s of a pause counts | 23, 1, 4, 0, 0, 7 | 76, 11, 2, 1, 53, 13 | Worse in 8 | 43, 6.6, 29, 23, 7.7, 11 |
| 3 s count | 19, 3, 15, 0, 1, 8 | 69, 4, –, –, 80, 14 | Worse in 6 of 10 | 25, 8.9, 37, 19, 6.4, 11 |

**The new leader's wait is removed,** since it showed no gain. The sends' wait stays on weak evidence: without it one replacement took 46 s against 4.2, and a slow one can cost a second disk. The guess was wrong: a longer credit serves no more, and recovers later.

## Which recoveries were late

We sorted the 811 late recoveries of the run on 800 cores by their hosts' logs.

| What the logs show | Count |
|---|---|
| No election: a return or a loss cost only a plan | 326 |
| One election, and nobody resigned | 290 |
| The leader from before the change resigned, which one that is cut off must | about 150 |
| A leader that was elected after the change resigned | about 20 |

Where a loss took one election, the medians were 1.5 s until a holder stood, 0.7 s for the vote, 2.1 s until the plan was saved, and 1.9 s until values flowed. So no one step is at fault, and a second election is rare.
The new leaders that resigned had doubted their own links. In the timelines that we read, their only follower was on a starved machine, and then won. The log did not say which rule had fired, and now does.
