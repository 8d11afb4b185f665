# A backlog is read out at once, and costs less

Pacing was [tried once more](return-order.md#a-sleep), and undone.

**Decision.** Nothing paces a backlog. [The budget](budget.md) and its deadline are gone, and a drained value costs a quarter to two fifths less.
Every reader gets one stored chunk before any gets a window.
After a sleep of 40 s, no recovery was late in 24 runs. **Healthy Bodies still miss their 1%, and longer sleeps are still late.** Three ways of pacing spared the neighbours a little and all made new values later, so the five seconds won.

## The problem

The budget held most of a backlog back until the last second before its deadline of 3.5 s. A new value waits behind the backlog, so a return ended later than it had with no budget.

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --duration 120s --dir /dev/shm

*New* is the slowest new value, *any* is when the last output delivered anything, and *unserved* is for healthy Bodies in the 15 s after the wake. Semicolons separate runs. No run lost a value or left one unknown.

## The floor

That sleep leaves about 18 million values, or 1 GB, and the calm takes two of the four cores. To end in 4.5 s, the whole return may so take 9 core-seconds, or 500 ns a value.
We profiled all four cores with `perf`, on a shared Intel Xeon VM, and took off the rate from before the wake. Each column is one run. The second also read [in spare time](#pacing-tried-again).

| Core-seconds beyond the calm | Without the budget | With the cuts |
|---|---|---|
| The leader reads the store | 1.5 | 0.9 |
| The session copies, encrypts and writes | 1.1 | 0.6 |
| Checkpoints find what to delete | 0.5 | under 0.1 |
| The hosts' collectors | 0.9 | 0.5 |
| The hosts' elections, snapshots, checkpoints and the rest | 3.6 | 2.3 |
| The client reads and decrypts | 1.1 | 1.0 |
| The client decodes | 1.8 | 1.2 |
| The lab checks | 3.5 | 1.6 |
| **All** | **14.0** | **8.3** |

The decoder did not change, so its row shows that the first run was on slower cores. The true gain may be nearer a quarter than two fifths.

A read, a checksum, TLS and a socket at both ends come to about 1.5 core-seconds, or 85 ns a value. That is the floor for a reader that looks at nothing, and the hosts and the client's link now take 140 ns.
We had guessed that hosts decode or log each drained value. They do not, since [a plan hands it over by number](backlogs.md). The largest single cost was the lab's own check.
A reader that decodes needs 150 ns at the least. So a sleep of 1,200 s takes 14 s of two spare cores whatever the hosts do, and cannot keep the five seconds at this density.

## What each change gains

| Change | By itself |
|---|---|
| No budget (`d73b3b6c`) | One run each: 32 violations and 18.5 s before, 11 and 7.9 s after. Other work disturbed the first. |
| The checker takes 32 values through each stage together (`26365b82`, `ad5adb47`) | 175 ns a value before and 85 after, in `BenchmarkBacklog`. One value's stages had each waited for the last one's division. |
| A checkpoint lists keys without reading their values (`66a75924`) | The table's third row |
| A loan's small chunks are joined, and only what fits the stream is read (`adc09a6a`) | The first two rows. A session writes a chunk of over 32 KiB without copying it. |
| Every reader resumes first, at the leader and among a client's callbacks (`ce1c87a5`) | At 120 s on undisturbed cores, *any* was 3.0 to 5.1 s in twelve runs without it, and 2.2 to 4.3 s in four with it. Those did not take turns. |
| Decoding eight bytes at once (`9530f89b`, undone) | 88 ns before and 70 after. That is a fortieth of a return, for a decoder that reads past its row. |

## Pacing, tried again

The budget had guessed the spare capacity from waves. We tried measuring it instead: a leader reads 256 KiB whenever its host's loop has nothing else to do, and at least every 100 ms (`dae98de1`).
That is *spare*. *Fair* reads 128 KiB in every round. *Gather* also has clients make longer waves meanwhile (`bea915f7`, `48e0fc0d`), and the last commit puts copies in spare time too.

Eight fleets ran side by side on a 32-vCPU AMD EPYC VM, four cores each, with the cuts above. The table has the five rounds at 120 s in which the VM waited under 7 s for its host.

| 120 s | Runs | Without a late recovery | New, s | Any, s | Unserved, % |
|---|---|---|---|---|---|
| **No pacing** | 12 | 4 | 4.0–6.2, median 5.4 | 3.0–5.1 | 2–18 |
| Fair | 4 | 0 | 5.3–7.6, median 5.9 | 2.0–3.3 | 6–16 |
| Spare | 10 | 0 | 5.1–7.6, median 5.7 | 2.2–4.3 | 1–15 |
| Spare and gather | 10 | 2 | 4.5–8.3, median 6.1 | 2.4–4.5 | 1–15 |
| Spare, every 30 ms or 300 ms, or 1 MB at a time | 4 | 0 | 5.9–6.3 | 2.4–5.2 | 2–16 |

The gap grew when the VM's host was busy. In three such rounds at 120 s, new values took 7 to 10 s without pacing, and 10 to 15 s in spare time.
In one at 40 s, three runs without pacing had 6 late recoveries in all, and five in spare time had 54. That is the budget's fault again, so pacing is gone.

We had expected spare time to cost nothing, since the cores are full either way. But an unpaced drain borrows from its neighbours, whose waves grow longer and cheaper, and are served after it.
We had also expected it to save the neighbours of a very long drain. After 1,200 s they left 58% unserved with it, and 66% with copies in spare time as well. The slowest new values took 59 and 61 s, and the last output resumed after 3.5 and 3.0 s.
There the cores were full even before the wake, with copies of 300 MB backlogs in place of the holder that had been lost. Those are read and written off the loop, which so cannot see their cost.

**Components that compute** gained nothing either. With the handing over by number turned off, and a sleep of 40 s, two runs of each had 12 to 15 late recoveries.

| Through runners | New, s | Unserved, % |
|---|---|---|
| No pacing | 8.4; 9.2 | 13; 12 |
| Fair | 9.0; 10.0 | 7; 8 |
| Spare | 9.5; 10.4 | 12; 15 |
| Spare and gather | 9.8; 10.2 | 7; 9 |

## Before and after

*Before* is `49db7252`, and *after* has all of `ce1c87a5`'s changes. At 40 s they took three turns on such a VM, with eight fleets at once: the seed above, and seven of ten new ones.

| 40 s, 24 runs each: median (worst) | Late recoveries | New, s | Any, s | Unserved, % | Runs under 1% |
|---|---|---|---|---|---|
| Before | 13, in five runs of the first turn | 4.1 (7.4) | 2.7 (5.8) | 3.5 (21) | 8 |
| After | **0** | 2.9 (4.3) | 2.4 (3.4) | 2.5 (10.5) | 9 |

The first turn of *before* was also the VM's first, and its calm took an eighth more CPU. In the other two, its slowest new value took 5.0 s.
The new seeds were 610117, 620233, 630347, 640459, 650563, 660677, 670781, 680899, 690919 and 701033.

At 120 s, two of each ran side by side, in three rounds. The VM waited 11, 33 and 643 s for its host, so the last round shows a machine that is short of time.

| | Late | New, s | Any, s | Unserved, % |
|---|---|---|---|---|
| 120 s, before | 12, 13; 7, 9; 17, 17 | 7.8, 8.7; 7.1, 6.7; 23, 23 | 3.3, 3.1; 2.3, 2.9; 8.7, 9.3 | 12, 17; 7, 11; 83, 88 |
| After | 9, 12; 0, 0; 12, 13 | 5.3, 5.8; 4.1, 4.3; 18, 14 | 4.3, 2.3; 2.2, 2.6; 9.5, 7.1 | 16, 12; 7, 11; 79, 88 |
| After: the storm and churn of [crowded hosts](bugs/crowded-hosts.md#one-late-recovery-from-end-to-end), on the disk | 0; 0; 13 | 2.7; 2.9; 9.9 | 2.1; 2.4; 8.5 | 0.9; 0.5; 15 |

Each run of the last round also had 16 to 19 late replacements of a holder. On the shared Xeon, one run at 120 s had 10 late recoveries, of up to 6.8 s.
One there at 1,200 s had 17, and 25 late replacements. Every output resumed within 3.1 s, the slowest new value took 40 s, and healthy Bodies left 73% unserved. It refused 6.2 million inputs in all, against 3.2 and 4.0 million in spare time.

CI's fleets also ran in those three rounds, without `--skip-held`. The storm passed each time. The churn passed with the seeds 77121, 77122 and 88232, and had one or two late recoveries with 88231, 77123 and 88233, the last two in the slow round.
Seed 88231 did the same again, in the same Body, and passed with the flag, so that is [the known wait](bugs/other-sources-wait-at-a-meeting.md). Those two runs first shared five cores with each other and with the long sleep, and then had 9 and 5 violations.

## Profiled again

One more return after 120 s was profiled, at about `ee0f37f8`, on four cores of a busy VM. It had no late recovery, the slowest new value took 4.85 s, and healthy Bodies left 6.7% unserved.
The cores were full for 4.5 s, and spent 9.6 core-seconds more than before the wake.

| Part | Core-seconds |
|---|---|
| The replaced holder's new host, which compiles programs and takes copies | 1.6 |
| The lab checks | 1.5 |
| The client decodes | 1.4 |
| Leaders read the store | 1.0 |
| The client reads and decrypts | 0.8 |
| Sessions encrypt and write | 0.6 |
| All else | 2.7 |

No part is over a sixth, and two fifths are the readers' own. We found no work whose removal would buy a second, so nothing was changed.

## What is left

- A new holder is sent a whole backlog, even one that is being read out. Copies wait 6 s for a drain, which a long one outlasts.
- The scheduler's classes and rests, that wait, and idle plans stay. They hold back replays, copies and plans, none of which became cheaper, and [removing them was worse](budget.md#what-stays) when it was last tried.
- Readers share the hosts' cores here, and take nearly half of a return. On machines of their own they would not.

**Tests.** `TestEveryReaderOfABacklogGetsSomethingBeforeAnyGetsAWindow` and `TestOneReceiversBacklogDoesNotHoldUpAnothersFirstValue` fail without the last change.
`TestValuesThatComeTogetherAreEachChecked` spoils each place in a run of values.
