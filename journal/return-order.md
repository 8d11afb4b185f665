# The order of a return

**The yielding of long backlogs, marked *kept* below, has been undone,** since it made new values late and did not meet the target.

**Decision.** A restarted host starts its members in the order in which their Bodies need them. On a shared host, a copy that nobody needs waits 1 to 4 s, audits are spread over a minute, and a backlog of over 12 MiB yields to slow commits. Any backlog is read for one slice of the loop at a time.
After a sleep, every output now delivers within 2 s. **Healthy Bodies still miss their 1% after long or hard sleeps, where yielding also makes new values later.** A return costs about as much CPU as before, and the busiest host's restart can still be late.

All runs are on four cores of a shared VM, with files in memory unless it says otherwise, and with temporary log lines. Equal runs differ severalfold in what is unserved, and other work changed the build between the tables, so compare only within a row or pair. No run lost a value.

## The problem

With [the cadence](cadence.md), the late recoveries that were left followed returns. These runs of the overload's reproducer are from `4e02b0f3`, whose capacity was about 140 Bodies. All but the second were under `perf`.

| Bodies (seed), churn | Violations | Slowest flow after a return; with a majority, s | Healthy inputs unserved: churn; after it, % |
|---|---|---|---|
| 100 (7402), 150 s | 0 | 2.7; 2.7 | 2.1; 15 |
| 150 (7401), 50 s | 0 | 3.4; 3.4 | 7.0; 41 |
| 190 (7401), 50 s | 4 | 6.0; 6.5 | 29; 84 |
| 240 (7402), 100 s | 168 | 8.9; 10.1 | 57; 99 |
| 240 (7403), one split | 124 | 8.3 | 71; 87 |

- **A process gets a share of full cores for each thread that it keeps busy.** A restarted host had 0.2 cores, so a replay of 2 MB took up to 1.2 s. Members that nobody needed had half of the places, and after 3 s all of them began. All five late Bodies that we traced with 190 waited for that host.
- For the same reason, work that nobody waits for takes from the host that leads most. In the first second after a wake, such a leader began 24 snapshots, and spent about a quarter of its time on them.
- A term's first audit came 10 s after its election, which is often when the lost host is back. Audits then took 0.1 to 0.4 cores, and came together again each minute.
- A draining leader read a window for each of 25 readers in one turn, and their credit filled the machine. Healthy Bodies' waves took 200 to 460 ms, for which the cadence refused their values.
- With 240 Bodies, the lab's own process fell to 0.45 cores after a split, since all hosts' threads were busy. Clients then stood still for seconds, and Bodies that had no plan to make counted as late. That is partly an effect of 25 processes on four cores.

## What a return costs

The *least* is our estimate, and not a measurement.

| A restart with 41 Bodies | Core-seconds | Bytes | Least |
|---|---|---|---|
| Checking the shared log | 0.07; 0.19 on a disk with 77 Bodies | 290 to 550 MB on that disk | The frames' tables |
| Opening checkpoints | 0.14 | | The same |
| Replaying the local log | 0.41 | 104 MB | Nothing, for the half that then get a snapshot |
| The checkpoint and index that follow the replay | 0.11 | | The same half |
| Building 22 programs | 0.30 | | Less only if programs were stored parsed |
| Handshakes | 0.08 | | The same |
| Rounds, snapshots, the collector and the rest | 0.8 | | |

| Elsewhere | Cost | Least |
|---|---|---|
| A snapshot, with its checkpoint | About 10 ms and 480 KB, of which 50 KB are keys | A small one is read twice, and carries a program that its taker has |
| The log in its place | Up to 1 MB | The same |
| A runner's restart | About 20 ms, for indexing and reading keys | Nothing, for hosts whose components stay |
| A sleep of 120 s | 5.4 core-seconds for the backlog, of which 3.9 are the readers', and 2 to 3 for all else | [1.5 for the backlog](drain-cost.md#the-floor) |

Resent values and segments did not show in any profile. With 100 Bodies, what only churn needs took about 0.3 cores of 3.3, and no part had over 0.06. So we changed the order of the work, and hardly its amount.

## A restart

One queue gives each free place to the most urgent member: one that a client waits for or that alone offers something, then one that the connected hosts cannot do without, and then the rest, which leave a place free. It replaces three pools, a rest and a deadline.

Here 150 Bodies shared 12 processes, and a host with storage was killed or rebooted for 4 s every 10 s, by a temporary schedule. The second build also spreads the audits, whose own gain in time was not measured.

| Seed | Build | Violations | Slowest flow after the busiest host's restart, s | After the others', s |
|---|---|---|---|---|
| 7411 | Before | 14 | 6.3 | 1.2 to 3.0 |
| | After | 0 | 3.5 | 0.6 to 2.6 |
| 7412 | Before | 14 | 6.7 | 0.9 to 1.6 |
| | After | **5** | **5.7** | 1.4 to **2.7** |

Those hosts had 86 and 97 Bodies. About half needed the first of them, which no order mends. One run with 100 Bodies on a disk had no violation, and took at most 2.2 s.

## Copies that nobody needs

A returned holder's snapshot waits for 1 s and its leader's own part of 3 s. It does not wait if commits need it, if it has no state, or while a member is being removed. The price is that a second loss in those seconds must wait for the copy.

| 190 Bodies, a split of 10 s: without; with | Violations | Flow after its end: p50, s | Worst, s | Unserved in the calm, % |
|---|---|---|---|---|
| Seed 7431 | 34; 0 | 4.0; 2.4 | 6.5; 5.0 | 46; 28 |
| Seed 7432 | 0; 0 | 2.8; 1.8 | 3.3; **3.5** | 15; 18 |

The calm shows that the first pair's machine was slower without the change.

## A sleep

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --dir /dev/shm

To save time, most runs slept for 30 s while the sleeper's Bodies took five times their load, which leaves about the backlog of 120 s. *Any* is when the last output delivered anything, *new* is the slowest new value, and *unserved* is for healthy Bodies in the 15 s after the wake.

| Piled up in 30 s | Any, s | New, s | Unserved, % |
|---|---|---|---|
| Before | 2.5; 2.3 | 3.0; 3.4 | 21; 22 |
| One slice a turn | 1.3; 2.0; 2.7 | 2.5; 3.1; 4.0 | 2.3; 14; 26 |
| Seed 610117: before; one slice a turn | 1.4; 1.9 | 2.6; 2.3 | 1.9; **5.7** |
| Copies wait too | 2.1 | 3.0 | 14 |
| With quicker pacing in the client: copies at once; copies wait | 2.4; 1.9 | 3.3; 3.1 | 14; 9.8 |
| *Yielding,* down to 5 MB a second: copies at once; copies wait | 2.4; 1.4 | **5.5**; 4.0 | 20; 12 |
| Down to 2.6 MB a second | 2.0 | 5.0 | 8.5 |
| Down to 1.3 MB a second | 1.2; 1.0 | 3.9; 4.5 | 1.2; 1.7 |
| That, only beyond 8 MiB (`cbfc2550`) | 1.1 | 4.2 | 7.0 |
| **Kept:** that, for all of a backlog of over 12 MiB, unless a holder is being replaced | 1.3 | 4.2 | 4.5 |

So the slice's own gain is within the noise. It stays because it bounds a turn.

A backlog that yields reads 256 KiB in the time that its Body's commits queue (`credit.Drain`), and twice what the Body saves meanwhile, so that it always shrinks. [Earlier pacing](drain-cost.md#pacing-tried-again) gained little, but it went by the leader's own idle time, and then no cadence turned a short queue into refusals.
We expected a higher floor to keep most of the gain. It kept almost none, since 33 Bodies drain at once.

**Yielding for every backlog came nearest to the target, and was not kept.** On a machine that is full anyway it would hold a sleep of 40 s, about 8 MB, to 6 s, and the five seconds go first. That is only argued: with 140 Bodies on 14 processes, one pair had new values after 4.2 s at a floor of 2.6 MB a second, and after 6.8 s without yielding, on a slower machine.

| Piled up in 80 s, like a sleep of 6 minutes | Late recoveries; late replacements | Any, s | New, s | Unserved, % |
|---|---|---|---|---|
| No yielding | 17; 0 | 1.7 | 7.0 | 20 |
| Yielding (`1be76a30`) | 17; **4** | 1.8 | 15.0 | 12 |
| **Kept:** not while a holder is being replaced | 16; 0 | 1.4 | **12.2** | 13 |

A slowed drain outlasted the 6 s that a new holder waits for it, and that holder then copied the whole backlog.

| True sleeps | Seeds | Late | Any, s | New, s | Unserved, % |
|---|---|---|---|---|---|
| 40 s, before | 389948295 (under `perf`); 389948291; 389948292 | 0 | 1.6; 1.2; 1.5 | 1.8; 1.3; 1.5 | 10; 0.9; 3.5 |
| 40 s, `1be76a30` | 389948295 | 0 | 1.3 | 1.7 | 2.4 |
| 40 s, **kept** | 741901; 741902 | 0 | 0.8; 0.4 | 0.8; 0.8 | 0; 0 |
| 120 s, before | 389948295 (under `perf`) | 0 | 2.2 | 4.0 | 22 |
| 120 s, `1be76a30` | 389948295 | 0 | 1.4 | 4.8 | 4.9 |
| 120 s, **kept** | 389948295 | **5** | 2.0 | **6.0** | **17** |

**That last run counts against yielding as it is kept.** The Bodies that replace a holder filled the machine, and those that yielded were late behind their own backlogs. No run of that size without yielding had a late recovery.
The two new seeds have no run from before. The later rows also have the client's quicker pacing. Before it, half of the refusals came after the drain had ended.

## What is left

- **A restart checks the whole shared log before any member starts.** On machines that lost half of their time, a busy host took 3 to 4 s before its first turn, probably for that. Skipping the entries would leave 8,000 small reads, and find damage later. Reading past the kernel's cache would leave the replay uncached. Neither was tried.
- **A replay is wasted if a snapshot follows.** But a rebooted disk must know its latest holders and revocations before it asks anybody, so skipping it needs a stored note of where the view last changed. That would save up to a quarter of a restart.
- A removal can wait up to 6 s for a returned holder that waits for a backlog.
- The scheduler's classes and rests, and idle plans, were not measured again, and stay.

**Tests.** `TestMembersStartInTheOrderInWhichTheirBodiesNeedThem` tests the order of starts. The tests of yielding went with its code.
These fail without their changes: `TestBodiesThatAreElectedTogetherOnASharedHostAuditApart`, `TestABacklogIsReadOutASliceOfTheLoopAtATime`, `TestACopyThatARemovalMayWaitForIsNotPutOff`, and the simulator's `TestASharedHostsCopiesThatNobodyNeedsLetOtherBodiesGoFirst`.
