# Running a fleet

**Decision.** Every machine works the whole run out from a seed, and harms and checks only its own share. A large fleet is started only at a crowding that a slice has held.
Current figures are in [docs/fleet.md](../docs/fleet.md). Figures here are from one run each on 8-core VMs, whose tunnels use the same cores. Those VMs lose anything from 0 to 30% of
their time to others (*steal*), so equal runs differ by a fifth in CPU. Figures marked *shared* come from a 32-core VM with a load average of 30 to 100, and are rough.

## Slices

A slice is four VMs and 28 to 31 processes, with every Body at full rate and `--tick 100ms --threads 4`. A quarter of its traffic stays on one machine, and a split takes all of it at once.

| Bodies a VM | Cores for 12,000 | With | Churn | Not serving: all inputs; undisturbed ones | Recoveries over 5 s; worst |
|---|---|---|---|---|---|
| 85 | 1,130 | Slow hosts told apart, rests of 4 ms | 150 s | 13.4%; 10.0% | 4 of 1,067; 8.5 s |
| 85 | 1,130 | Also segments opened in parallel, and elections by fit | 150 s | 7.9%; 5.3% | 0 of 1,069; 4.9 s |
| 62 | 1,540 | Also replays off the loop. Two VMs lost up to 30% | 170 s | 3.3%; 1.1% | 1 of 1,119; 5.5 s |
| 62 | 1,540 | Also small writes first | 170 s | 2.2%; 0.3% | 0 of 1,115; 3.1 s |
| 94 | 1,024 | The same, at `8de3f2d` | 300 s | 32.8%; 26.8% | 39 of 2,713; 13.6 s |

The changes are in [placement](placement.md#a-slow-host) and [catching up](catch-up.md#a-host-that-restarts-with-sixty-busy-bodies). One more was in elections: a holder that had just started asked for votes
before its greeting was accepted, the request was dropped, and the campaign ran out its 2.5 s (`475fc5b`).

**Why 12,000 do not hold.** The last row is 75% busy in the calm, and churn adds a tenth to a quarter: returning hosts replay and catch up, and Bodies lose their best placement. From about 85%, a hop
waits 10 to 25 ms and an answer 150 ms or more. Credit takes that for a queue of the Body's own, so senders refuse although nothing befell them. A host that restarts there needs 3 to 7 s
to begin its members. The large run was therefore given 50 Bodies a VM, a fifth under the slice that held, for the traffic that a slice keeps local.

## The cost of an input

An input took 17.9 µs of a whole machine, and now takes 13.8. Some of that is the [data path](waves.md). What is particular to the fleet:

| Trial | Without | With | |
|---|---|---|---|
| Hosts' folders on the VM's own disk, not on a loop device | 11.9% unserved | 0.6% | 100 Bodies a VM. The earlier large runs had a loop device, which may be what stalled |
| A host with 16 peers rests up to 4 ms between rounds | 18.8 cores, 3.9% unserved | 17.6, 2.4% | With two threads; 10 ms gave 17.4 and 1.9%. With four, hosts took 17.6 cores and 15.4 |
| Two threads for a process, not four | 19.4 and 19.8 cores; 0.6 and 2.8% | 18.8; 3.9% | Left at four |
| A timely answer hardly lowers a sender's credit | 1.55 entries a wave | 1.06, and 7% less CPU | Shared; see [credit](credit.md) |

The tunnel is about 2 µs, and the clients and checks another 2. Beats are too small to see. The hosts' profile is flat: running components 16%, applying the log 12%, system calls 13%.
Before the data path was rebuilt, a wave of 100 inputs cost nearly as much as one of 500, so a longer `--tick` would fit more Bodies. It was left alone, since that would only ease the run.

Whole machines were first measured by the kernel's busy time, which is sampled at its ticks. Rests of 4 ms kept in step with those, and a machine seemed to use less than its own processes. The lab now goes by idle time.

## The large run

6,400 Bodies on 128 VMs, at `4a5eff6`, beside the earlier 7,400 on 185, which were judged more loosely:

| | 7,400 | 6,400 |
|---|---|---|
| Bodies a VM | 40 | 50 |
| Losses held to 5 s, for each Body | 4.8 | 7.4 |
| Not serving | 1.6% | 1.5% |
| Recoveries over 5 s; worst | 5; 14 s | 12; 8.7 s |

- Nine of the twelve were one split. It left Bodies to depend on a host that had restarted 3 s before, on a VM that was 85% busy, and their first plans came 3 to 6 s after it.
- One more needed a holder that had just come back. The last two had their plans within a second, but followed a sleeper's waking by under 4 s. Their values presumably waited behind its backlog.
- One Body was *not settled* for at least its last 17 s, though it delivered everything. **This is not traced.** Its plan and holders looked right, which leaves a holder that the leader took for unfit.
  One had been swapped in 0.3 s before a split, and the leader resigned 1.7 s after that healed, so a snapshot may not have resumed.

**What is left** is the work of a return. A restart replays up to 45 s of each Body's log, and a sleeper is sent all that it missed, where the state is far smaller.
A snapshot is [now sent sooner](returns.md). Checkpointing the holders apart from the state, so that a reboot need not replay, was not built.

## Time not serving

Adding up recovery times would charge every loss with the 100 ms of clock allowance and the 100 ms tick, which is 0.5% for a Body that never
misses a value. So each input is classed by how its Body stood when it was due, and by what befell it in the 7 s before, and is *unserved* if it is refused or takes over a second.

| In the large run | Share of inputs | Unserved | Of the 1.48% |
|---|---|---|---|
| After a sensor's or a display's return | 3.6% | 11.1% | 0.40 |
| After the majority's return | 2.1% | 17.6% | 0.37 |
| After a split's end | 2.0% | 7.3% | 0.15 |
| After another host's return | 12.1% | 0.8% | 0.10 |
| After a loss | 14.0% | 1.2% | 0.17 |
| Undisturbed | 66.2% | 0.4% | 0.29 |

A host counts as up from its start, and takes 1 to 3 s to begin its members. A display's backlog of 40 s goes before any new value. Those two alone are several times the target.

The 10.9% of the 12,000-Body run was another thing. It was 9.5% even after the churn had ended, and 5 to 10% for clients on VMs with no steal. Of its refusals for want of time, 85% were the sender's own.
A slice at 85 Bodies a VM showed the same, with over half of it on undisturbed Bodies. So it was mostly a lack of headroom, and the slow VMs were the smaller part.

## What the lab let pass

| Before | Now |
|---|---|
| A loss near another, or near a split, had no limit, because the schedule cannot foresee swaps. That was a third of them | Every loss with a majority up has 5 s. A late one is excused only if the Body's own history shows holders without a majority, as 2 did |
| Senders waited 5 minutes, unchecked | Only the time without a majority is added to their 30 s. With none added, a sleep of 40 s must leave values `unknown` in any design |
| A Body had 15 s to make good a disk before it lost another | 10 s, and the replacements that take longer are counted. None did |
| An owner vouches when a reboot waits for a holder that was replaced | The same: nothing else could end that wait. It is counted, and the waits are timed apart |

## Wrong guesses of these runs

- Small writes were first let past bulk by holding each commit to 512 KiB of it. At twice capacity a slow VM's log then fell seconds behind: 372 needless plans, and recoveries of 12 s.
  With commits that grow with the queue (`4a5eff6`) there were 10 and 15 plans, and 3.9 s, though on quieter VMs.
- 250 Bodies without a violation were taken to promise as much of 6,400. A slice has 1,100 recoveries, and the rate was one in 4,000.

## The runs before

At `009bc9c`, 12,000 Bodies ran on 1,600 cores and lost nothing. They refused 3.3% in the calm, and 117 recoveries in the churn took over 5 s, the worst 22 s. Five VMs lost 15 to 38% of their time,
and the 13 neighbourhoods on those had 93 of the 117. Untouched Bodies made 2,670 plans, many for one disk that stalled for 2 s again and again. Its slices had found these:

| Seen | Cause | Done | Effect |
|---|---|---|---|
| At twice capacity, 10 of 74 recoveries took 5.2 to 11.9 s | Elections ran to 3 to 6 terms. A campaign began with 60 ms, and a vote is saved before it counts. Leaders that had just lost a follower also took 1 s without a commit for a wedge, and resigned | Both waits grow by the time that a write has lately taken (`180ef98`) | The slowest of 74 took 4.2 s, with other changes of those minutes. Alone, the story `slow-votes` fails 23 of 37 seeds without it and 0 of 200 with it |
| 35 plans by 750 untouched Bodies, in bursts on single hosts as their neighbours swapped holders | Taken to be the rule that moves the lead off a slow disk, which needed only 2 s. The log did not say why a leader resigned | It needs [10 s](placement.md#a-slow-disk), and the reason is logged (`5fc932f`) | `brief-slow-disk` fails every seed without it, and none of 200 with it |

## One schedule, worked out everywhere

Members, programs, rates and faults are a pure function of the seed. A machine harms only its own processes, and checks
only the Bodies founded on them, so it also knows when a *remote* member goes, and what must follow. That needs three things:

- **Keys without messages.** Hosts' keys are derived from the seed, so a Body's owner can join a remote host through the
  product's API. Such keys are no secret, so fleet hosts have only the six pure kinds, and refuse public addresses.
- **Clocks.** A value sent just after the scheduled loss may pass through the host before a late signal lands, and
  show a recovery of nothing. So the checker believes in a loss 100 ms late, which is the floor of every figure. On 55
  machines, faults were 10 ms late at the median, 88 ms at p99 and 184 ms at worst.
- **Knowing who holds.** The schedule cannot predict swaps, so the lab asks for the holders 1.5 s before each change, and reads the history at the end.

At one input a second over 25 outputs, a Body's recovery cannot be told from its quiet, so each change is followed by a
value to every input. Repeating that every 500 ms until the outputs flowed doubled the load on an overloaded machine.
It is now repeated only after a refusal.

## Earlier runs

At `6b222af`, with senders of single values and refusal only by bytes. The rest of this page is from then.

| Bodies | At full rate | Cores | Scenario | Result |
|---|---|---|---|---|
| 12,000 | 20 | 560 | storm | No violation. Recovery p99 2.0 s, worst 2.2 s; 2 plans by untouched Bodies |
| 12,000 | 20 | 560 | 15 minutes of churn, with absences of 2 to 15 s | No violation. Recovery p99 0.78 s, worst 2.1 s |
| 2,500 | all | 560 | storm | No violation. 23.2 µs an input; untouched p99 266 ms on the return |
| 3,800 | all | 560 | storm | No violation. 18.7 µs; untouched p99 6.8 s on the return, and 19 s at worst; 6,015 unknown |
| 12,000 | all | 1,760 | storm | 199 recoveries over 5 s; calm p99 40 s; 11 million unknown; a process of 6.1 GiB |

At `ea71dd9`, restarting all 25 processes of 300 Bodies in turn lost nothing, and outputs flowed within 0.19 s of each `SIGTERM`.

## What broke first

| Found | How | Done | Effect |
|---|---|---|---|
| Heartbeats | 50 idle hosts took 2.4 cores (shared): about 150 µs a beat, nearly all of it waking up | Peers and clients beat on multiples of the calendar clock, so a host wakes once for all | 25 idle hosts with 150 Bodies: 1.0 cores to 0.4 (shared) |
| Heartbeats again | They still took a third of a 2-core machine | A host with over 16 peers makes one beat in three, and says so | 50 idle hosts: 0.7 cores to 0.4, on different machines |
| Handshakes | A fifth of the CPU in a storm's profile: each client without a majority dialled every member twice a second | It waits half as long as it has already waited, up to 2 s | Not measured alone |
| The lab's own handshakes | Status, plan and history from each member took 20 s at the end of a 2-core run | Status from each, and history once, since the leader answers that anyway | 4 s |
| Compiling | A fifth of the CPU of forming is HCL, mostly its lexer. A starting host parsed all its programs at once | One fewer at a time than it has cores | Not measured alone |
| Memory | 624 KiB of heap for a member; a tenth was one record type, copied for every `map` | Such types are shared | Lost in the noise |
| Memory again | A heap profile held 1.6 decoded programs for each member | A process decodes each once | 608 KiB to 496 |
| Catch-up | On the mass return at full rate, untouched Bodies' p99 went from 0.35 s to 4.3 s | One long turn in a round, and 1 MiB of messages in a turn | Two pairs of small runs: 197 to 131 ms, and 295 to 258 ms (shared). **No gain on 106 machines**, and since replaced; see [catching up](catch-up.md) |
| Denial | In churn, 110 values were refused for an unknown token, and a denial ends a client's receivers | A member that has just joined denies all tokens, so one denial among silent members is no longer final | The cause is inferred from the code, and was not reproduced |

What remains is that **an input that comes alone costs about 5 ms of CPU** across its Body, and 30 to 40 KB of disk
writes, against 30 µs at full rate. It is dozens of messages, each waking a process, and several syncs. The fleet's
33,000 quiet inputs a second cost about as much as 5 million at full rate. Pacing cannot help, since a host's 60 Bodies
spread over 24 peers. Letting acknowledgements wait for the next commit [saved only a ninth](log-path.md#a-wrong-guess).

## What the large runs broke

The first runs on many machines, at commits `bcadc35` to `8e9bbe8`, took 35 to 39 µs for an input. The storm on 12,000 Bodies kept every promise, but
its p99 of recovery was 2.9 s. At full rate 1,100 Bodies were clean, and 2,500 had three recoveries of 5.0 to 7.2 s and 172 plans by untouched
Bodies. Churn on 55 machines, 78% busy, had 3,309 violations: about 2,700 slow recoveries, replacements of up to 118 s, and at least 14 Bodies
that lost two of three holders for good. The runs that passed later had the fixes below, and also more machines for each Body, so they do not
show how much the fixes alone did. Restarting all 375 processes of 4,500 Bodies, on 33 machines, lost nothing even then.

| Seen | Cause | Where |
|---|---|---|
| Bodies lost two of three holders | A replacement that was not done before the next host went had to wait for that host | [Catching up](catch-up.md#restoring-redundancy) |
| Two Bodies were not whole | Unknown. The lab kept its last error, and that was a dial which met the closing deadline. It now keeps the one before | |
| Recoveries of 5 to 7 s | A starved host added every lateness of its own to the silence that it would bear, so 2 s became over 3 in a small run | [Failure detection](failure-detection.md) |
| Plans by untouched Bodies | Not reproduced. A host that was 2 s behind took its own disk for stalled, which would do it, and no longer does | |
| Seconds of delay on the return | Long turns of draining Bodies; and checkpoints that all fell due together | [Catching up](catch-up.md#the-mass-return) |

## Dealing processes to machines

Processes were first dealt out in turn. That was fair with 18 to a machine, but the full-size run has four. Measured one by one at full rate, a process
with storage cost 1.1 to 2.6 times the average, and one without 0.03 to 0.2. So a machine with three of the first kind would have had
half as much again as one with two, on machines that were expected to be 85% busy on average.

Each process now has an estimated cost, from its offers and its Bodies. The dearest are dealt first, each to the least busy machine, and
clients fill what is left. By that estimate, 250 machines are within 2% of each other. The first version put all three members of one Body on
the same machine, which an existing test caught; neighbours now go to different machines.

## The first full-size run

Smaller runs on one machine projected 1,230 to 1,900 cores for all 12,000 Bodies at full rate. It ran once, on 1,760, and used 1,356. The average
was right and the run still failed, because a few dozen machines fell behind and never recovered ([overload](overload.md)).

The same crowding, 54 Bodies to a machine, was then run on 70 of those machines with the same build, after they had run for 25 minutes. It took
18.7 µs of a whole machine for an input where the first had taken 22.6, and had no violation. On one VM, too, a first run had fallen 12 s behind where
later ones did not. So the likely trigger is the cost of touching a new VM's memory, which is not proven. A throwaway load first would have been cheap.

## The fleet on two cores

The 300-Body storm needs about 8 cores at 1 to 10 inputs a second. On 2 it fell seconds behind, and 15 recoveries took
over 5 s. After that run the quiet rates were tied to the number of cores, and the storm and return were each shortened by
5 s to fit two minutes. So a 2-core run is a lighter test than a 16-core one, and its report says so.

With those settings a 2-core VM still had 4 slow recoveries in one run, and 29 in another while the machines beside it
were busy. The settings were then left alone. With the second heartbeat change, a run pinned to 2 cores passed, with a
worst recovery of 4.05 s, in 128 s. That is little margin, and over the two minutes.

Both changes were then undone, because they made a failing test easier instead of the system better. The run has its first
rates and lengths again, and does not pass on 2 cores.

## Wrong guesses

- 55 machines carried the storm at 70% busy, and were expected to carry churn. Churn and its probes added an eighth,
  and the busiest machines fell seconds behind. Two minutes of churn first would have shown that for an eighth of the cost.
- Forming more Bodies at once, by neighbourhood, was expected to save syncs. It went from 23.3 s to 22.1 s.
- Less garbage was expected to save page faults. `GOGC=60` and `GOGC=400` were both a quarter slower than 200.
- Spreading clients over machines by input rate left the machines that had a full-rate Body with almost no others.
  A full-rate client costs as much as about 16 quiet ones, not 1,800.

## The figures of 6,400 Bodies

This run had no limit on returns, and a laxer rule after reboots.
Every Body takes 5,000 inputs a second, sent ten times a second; latency includes that wait. This is one run of commit `4a5eff6` on 128 AMD EPYC VMs of 8 cores.
Their traffic goes through tunnels that use the same cores, their speeds vary, and they lost 1 to 22% of their time to other VMs.

    --bodies 6400 --full 6400 --processes 725 --hit 2000 --tick 100ms --threads 4 --warm-up 22s --calm 14s --closing 22s --scenario storm,churn

| | Target | Measured |
|---|---|---|
| Bodies; cores | 12,000; 800 | **6,400; 1,024**, of which 442 were busy in the calm and 509 in the churn |
| CPU an input in the calm: hosts; clients and checks; whole machines | 13.3 µs in all | 9.6; 2.0; **13.8 µs** |
| Values saved and checked; lost, wrong or unknown | 0 | 11.7 billion; 0 |
| Largest process | | 858 MiB |
| *Calm:* p50; inputs refused | | 87 ms; 0.26% |
| *Storm:* recovery p50; p99; worst | p99 1 s; 5 s | 0.15; **1.9**; 2.5 s |
| Bodies that lost their majority; slowest to resume | Unaided | 543; 5.2 s |
| Plans for a first loss: p99; most | 3 | 3; **4** |
| Untouched Bodies' p99: calm; storm; return | Twice the calm | 328; 203; 557 ms |
| Their slowest value; their plans | 1 s; 0 | **5.0 s; 4** |
| *Five minutes of churn:* recovery p50; p99; worst | 5 s | 0.17; 1.5; **8.7 s** |
| Violations | 0 | **12** of 47,145 recoveries took over 5 s. **One** Body was not settled at the end |
| Time not serving, with a majority up | 0.1% | **1.5%** |
| Waits for an absent holder after a reboot: number; p50; worst | | 257; 2.5; 28 s. An owner vouched in 35, where that holder had been replaced |

Misses are in bold. Every slow recovery came within seconds of [another host's return](fleet.md#the-large-run). Returns are also two thirds of the time not serving.

**All 12,000 Bodies do not hold on 1,024 cores.** A slice of that, 375 on 32 cores, was 75% busy in the calm and near 90% in the churn. It lost nothing, but 39 recoveries took over 5 s, and it
did not serve for a third of the time. The largest fleet with no violation in churn is a slice of 340 on 32 cores, for 150 s.

## On six cores

    --bodies N --full N --hit N/6 --processes 25 --tick 100ms --threads 4 --warm-up 8s --calm 10s --scenario storm,churn --duration 50s

These are two runs of 24 Bodies a core, on six cores and the disk of a 32-core VM. Other work left them about 4.8 of those cores. The first had `--duration 40s`. Runs this short cannot show rare late recoveries.

| The VM's load average at the end | 96 | 259 |
|---|---|---|
| CPU an input in the calm, with the lab, µs | 6.4 | 6.8 |
| Untouched Bodies in the calm: p50, ms; not serving | 182; 0 | 252; 0.07% |
| Worst recovery, s | 2.5 | **7.6** |
| Slowest flow after a return, s | **5.02** | **9.3** |
| Violations, all of them late recoveries | **1** | **30** |
| Not serving in the churn, with a majority up | **9.8%** | **33%** |

The target is 24 a core, and 0.1%, so it is **missed**. Nothing saved was lost. At 22 a core, with 12 processes and files in memory, 50 s of churn had no violation, and 0.55% was not served.
Each Body writes about 0.8 MB a second, so 24 a core on 32 cores also need a disk that takes 600 MB/s.

A host with many busy Bodies [spends memory to save CPU](../journal/huge-pages.md): the largest process above reached 770 MiB. Set `GOMEMLIMIT` to hold it lower.

## Where the cost goes on separate machines

**The question, written before the run.** On one machine an input costs about 7 µs with the lab, and the large runs paid 13.8. One machine cannot show why. Five machines of 8 cores, at 15 Bodies a core, are the smallest slice with whole neighbourhoods.
A profile of a whole machine should say how much of the difference is the tunnel, the kernel and the hosts themselves, and so whether packets, bytes or instructions are the thing to save.

**The answer.** At `ead9dd8a` there is almost no difference left: 6.8 µs of whole machines for an input, which kept them 51% busy. Of the busy time on one, the programs took 67%, the kernel on their behalf 15%, the tunnel 9% and the kernel's own threads 5%.
Processors differ between such machines by up to a factor of two, so this does not say how much of the old 13.8 was ours.

**The next question.** That run had 29 violations with a third of the cores idle, all of them flows after a return. At the density that a busy single machine allows, none shows. What does a late Body wait for?
The same five machines and seed are run again, with each loop's time and each late Body's status written down every second.

**The answer** is in [Cheap returns](returns.md#working-off-a-backlog): it waits for its own backlog, which moved at a hundredth of the pace that the processor allows.

**The last question.** Does the whole fleet hold on 800 cores, rare events included? A slice has a twentieth of the faults, so only the whole can say. That is one run on 100 machines, with the storm and five minutes of churn.

## Twelve thousand Bodies on 800 cores

The build was `7c3f4558` without the traces that had just been added, and the seed 58204417. **It does not hold:** there were 2,891 violations. All were delays, and 22.6 billion saved values arrived once and in order.

| | Target | Measured |
|---|---|---|
| Bodies; cores | 12,000; 800 | 12,000; 800, of which 489 were busy in the calm and 566 in the churn |
| CPU an input in the calm: hosts; clients and checks; whole machines | 13.3 µs in all | 5.5; 1.3; 8.1 µs |
| Values saved and checked; lost or wrong; unknown | 0 | 22.6 billion; 0; **5,189** |
| Largest process | | 1,138 MiB |
| *Calm:* p50; untouched Bodies' inputs not served | | 101 ms; under 0.001% |
| *Storm:* recovery p50; p99; worst | p99 1 s; 5 s | 0.26; **2.3**; 3.7 s |
| Bodies that resumed with their majority; the slowest | Unaided; 5 s | 511; **7.9 s** |
| Plans for a first loss: p99; most | 3 | 3; **6** |
| Untouched Bodies' p99: calm; storm; return | Twice the calm | 401; 614; **918** ms |
| Their slowest value; their plans | 1 s; 0 | **7.9 s; 442** |
| *Five minutes of churn:* recovery p50; p99; worst | 5 s | 0.45; 4.2; **15 s** |
| Flow after a host's return: p50; p99 | 5 s | 0.46; **5.4 s** |
| Violations | 0 | **498** of 86,765 recoveries and **1,949** of 101,566 returns were late. **442** of 15,587 replacements were too. **One** Body stayed down, by [a bug that is fixed](fleet.md#twelve-thousand-bodies-on-800-cores) |
| Time not serving, with a majority up | 0.1% | **7.6%** |
| Waits for an absent holder after a reboot: number; p50; worst | | 2,941; 9; 73 s. An owner vouched in 336, where that holder had been replaced |

Misses are in bold. The bottleneck is the burst of work when a host returns, which doubles its neighbours' use of the processor for some seconds. In the churn the machines were 71% busy on average, but the median one was over 85% busy for a fifth of the time.

- **We ran it before one machine held 24 a core.** That figure assumed that separate machines cost half as much again, and five of them had cost almost nothing more. These hundred had older processors, and did: 8.1 µs against the programs' 6.8.
- **Slices were too short.** Seventy seconds of churn gave 3.5% not served and five minutes 7.6%, though the processors differed too. Even undisturbed Bodies missed 4.8%, so hosts hardly caught up between one burst and the next. A neighbourhood loses a host every 7 s.
- **The rare event was there.** One Body in 11,288 losses of a majority stayed down for good: [a standby's longer log hid its wait after a reboot](bugs/standby-hides-a-wait.md). No simulator story had that order of events. All 5,189 unknown values were counted on the machine that loaded that Body, so we take them for its own.
- **The lead moved 17,600 times with no host lost or back.** In 8,000 resignations a leader blamed its disk, though it had only waited 20 ms longer than its followers, as every turn on a crowded host does. There a write must now be [up to 300 ms](bugs/slow-disk-excuses-itself.md) late to count. That change has only a unit test, and its gain is not measured.
- **Holders changed about 35,000 times,** forming included. Each change costs two plans, a saved file and a view in JSON on every member, and often a copy. We did not find out how many were needed.

The next things to try are fewer changes of holders on crowded hosts, and a return that does not copy, checkpoint and compact a backlog which is about to be consumed.

## The whole fleet again

**The question, written before the run.** Since the run above, [returns](returns.md) have changed in four ways, and so has the rule for slow disks. On one machine a storm went from 34 violations to 7, but in single runs on busy cores, and short slices had understated the churn's cost by half before.
How many violations are left in the whole fleet, with traces on? Is any input still unknown, and does any Body stay down? The last is a rare event that only the whole fleet meets. The flags are the same, and the seed is new.

The build was `c5b0c17c`, and the seed 1749613. The figures follow this paragraph. No input stayed unknown, and no Body stayed down in 12,553 losses of a majority. **Otherwise it went worse,** with 14,876 violations, and the calm did not serve 13% of its inputs. The lab's own unchanged work cost a tenth more, so the machines were slower too.

| | Target | Measured |
|---|---|---|
| Bodies; cores | 12,000; 800 | 12,000; 800, of which 593 were busy in the calm and 657 in the churn |
| CPU an input in the calm: hosts; clients and checks; whole machines | 13.3 µs in all | 6.1; 1.4; 9.9 µs |
| Values saved and checked; lost or wrong; unknown | 0 | 21.0 billion; 0; 0 |
| Largest process | | 1,383 MiB |
| *Calm:* untouched Bodies' p50; their inputs not served | 0 | 340 ms; **12%** |
| *Storm:* recovery p50; p99; worst | p99 1 s; 5 s | 0.43; **7.9; 13 s** |
| Bodies that resumed with their majority; the slowest | Unaided; 5 s | 551; **6.4 s** |
| Plans for a first loss: p99; most | 3 | 3; **7** |
| Untouched Bodies' inputs not served: storm; return | 0 | **4.4%; 3.7%** |
| Their slowest value; their plans | 1 s; 0 | **14 s; 1,049** |
| *Five minutes of churn:* recovery p50; p99; worst | 5 s | 1.3; **7.1; 39 s** |
| Flow after a host's return: p50; p99 | 5 s | 1.1; **9.4 s** |
| Resuming once a majority is back: p50; worst | 5 s | 4.4; **47 s** |
| Violations | 0 | **13,307** late, among 180,000 recoveries and returns. Another **1,569** were slow replacements of a host or, in a few cases, values that long had no outcome. No Body stayed down |
| Time not serving, with a majority up | 0.1% | **36%** |
| Waits for an absent holder after a reboot: number; p50; worst | | 3,514; 10; 80 s. An owner vouched in 578, where that holder had been replaced |

**The next question.** Is that the machines, or one of our changes? One machine had shown the opposite. Six slices of five machines each run six builds in rotation, with one seed: the build of the first large run, `750dc229`, today's, and today's without each of three changes.

**The answer.** These machines had newer processors, so each run was held to five of the eight cores, which is 24 Bodies a core. Each had 600 Bodies, 12 s of calm and 45 s of churn. No run lost anything.

| Build | Time taken by other VMs, % | Calm: not served, % | Churn: not served, % | Recovery p99, s | Violations |
|---|---|---|---|---|---|
| That of the first large run | 6, 9, 9 | 1.1, 8.5, 0 | 4.6, 8.7, 10.5 | 2.6, 4.4, 3.7 | 32, 31, 28 |
| `750dc229` | 10, 8, 7 | 30, 7.4, 0.4 | 13.6, 13.0, 0.8 | 5.6, 5.0, 2.0 | 80, 45, 30 |
| Today's | 9, 5, 11 | 18, 0, 1.1 | 2.0, 0.5, 2.1 | 1.8, 1.3, 2.3 | 21, 17, 19 |
| Without `85440387`, the rule for slow disks | 9, 7, 6 | 0.4, 3.4, 0 | 3.7, 1.9, 1.8 | 2.2, 1.8, 1.8 | 22, 8, 27 |
| Without `75d4043c`, the floor for credit | 13, 10, 6 | 12, 11, 0 | 7.3, 7.2, 0.7 | 3.6, 3.0, 1.6 | 39, 6, 13 |
| Without `aad0f489` and `7df9d427`, which gather waves | 9, 14, 6 | 4.7, 7.8, 0.3 | 7.9, 4.9, 0.5 | 4.2, 2.9, 2.1 | 35, 19, 17 |

In the churn, each run of today's build beat each run of the first one, and taking a change out gained nothing that stands clear of the noise. So we kept them all, and put the worse large run down to its machines.
That is an inference: we did not record how much time other VMs took from those hundred, and slices are short.

The calm swings from 0 to 30% with the machine, in old builds and new. Near this load, a few percent less processor time turns into seconds of delay. Our wrong guess was that a calm at 61% left room to spare, and that only bursts needed work.
The fleet needs a cheaper input as well. We did not run it a third time, since luckier machines would have shown nothing new.

## With a cheaper input

**The question, written before the run.** An input now costs about a quarter less on one machine, and churn makes fewer plans. One machine still does not hold 24 Bodies a core, but other VMs took up to a third of it in each try.
Do separate machines now hold 15 a core through the storm and churn? Five machines of 8 cores answer that first. Only if they have no violation does the whole fleet run, to count the rare ones. Both record the time that other VMs take.

**The answer is no, so the whole fleet did not run.** The build was `3b9212d0`, with 600 Bodies, the flags of the large run, and seed 5820417. Of 1.14 billion saved values none was lost or unknown.

| | Calm | Storm | Return | Churn |
|---|---|---|---|---|
| CPU an input, hosts and lab, µs | 6.0 | 6.1 | 6.5 | 6.6 |
| Not served, %: untouched Bodies, or in the churn all with a majority | 0.07 | 0.10 | 5.0 | 3.1 |
| Recovery or return: p99; worst, s | | 2.3; 2.3 | 4.2; 4.2 | 2.9 and 3.6; 9.6 |

All 30 violations were late recoveries, among about 9,800 recoveries and returns. At that rate the whole fleet would have 600, against 14,876, but these were other machines, and the old build did not run on them.
They were 47 to 60% busy, 2% waiting for disks, and lost 1 to 11% to other VMs. The 15 late ones that we read fell at a few moments, several at each. So the mean load is no longer the limit, and the next step is to profile one machine in such a moment.

## Twice its capacity

    --bodies 300 --full 300 --processes 25 --hit 50 --tick 100ms --threads 4 --warm-up 10s --calm 12s --scenario overload --surge 4 --duration 12s

These are two runs of an earlier release on 40 cores, with no violation and nothing unknown.

| Millions of inputs a second | Calm | Overload | Storm | Return | From 6 s after it |
|---|---|---|---|---|---|
| Offered | 1.5 | 6 | 6 | 6 | 1.5 |
| Saved | 1.5; 1.5 | 2.7; 3.2 | 2.9; 3.7 | 2.9; 3.5 | 1.5; 1.5 |

The slowest of 48 recoveries took 3.9 s (target: 5 s), and the largest process 885 MiB. Untouched Bodies made **10 and 15** plans (target: 0). This storm froze single members, and took no whole process.
