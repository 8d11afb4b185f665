# Cheap returns, and a full machine

**Decision.** A small state is stored as one page. A returning holder is sent a snapshot when that is smaller than the log that it missed. A host whose many Bodies all queue has its
clients gather values for up to 300 ms, and credit allows for that queue. A host that has only just connected is not replaced.
The aim was 24 Bodies a core with no violation. **It was missed:** 18 hold, 21 had one late return, and 24 had eighteen. An input took 9.1, 7.5 and 7.4 µs in those runs. [The fleet](fleet.md#on-six-cores) has later ones.

All figures are from six cores of a 32-core VM whose other cores and disk were busy, with a load average of 40 to 110. Equal runs there differ by up to 40% in CPU, even at the same moment on different cores.
So builds were compared by running their fleets **at once on the same six cores**, where equal builds agree within 1%. That is fair for CPU, but not for refusals, since each fleet takes from the others.
Refusals were compared on three cores each, and then again with the cores exchanged. Unless it says otherwise, CPU is the hosts' µs for an input, and files were in memory.

## The problem

At `5e5ee99` a return filled every core for seconds. Leaders resent 2.4 MB of log where the state had 0.35, each checkpoint wrote 4,200 keys, and each new runner read them back one by one.
One run on 32 cores also refused 9% of its calm, with the machine 44% busy.

## Pages

Three fleets of 27 Bodies went through the same minute of churn: a sleep, a replacement, a crash and a split.

| | Calm | Churn |
|---|---|---|
| `a6edff17` | 11.6 | 10.45 |
| With pages | 11.2 | 9.75 |
| With the snapshot too | 11.4 | 9.63 |

A second run of the first and last gave 9.15 and 8.41 in the churn, and a worst recovery of 1.56 and 0.75 s.

Pages of key ranges for every state were not built. A state of millions of keys, of which few change, would rewrite a page for each. So only a state of up to 32 KiB is a page, and a Body has 1 MiB of those;
each stays one up to twice that. A large state is stored and read exactly as before, and so is old data until it changes.
The checkpoint's record lists the pages. A checkpoint lands on another goroutine, so a read that finds no single key looks for the page once more.

## A snapshot in place of the log

The rule that a checkpoint trims by, `WorthReplaying`, is now also asked when Raft probes a follower. Its own gain is the 1% above, which is within the noise: in a long absence a checkpoint has usually trimmed the log already.
It is not used for a follower that commits wait for, nor on a disk short of room, since the snapshot needs a checkpoint first. A follower gets one until it has caught up.

## Why the calm refused

That run could not be repeated on 32 cores, so this shows a cause that fits, and does not prove it.

| Tried | Result |
|---|---|
| The real disk, 28 writers appending 64 KiB with a sync | 705 MB/s, so that run's 480 MB/s is two thirds of it. Overwriting gave 884 |
| 30 ms, and 80 ms, added to each sync | Nothing refused. A slow disk is not enough |
| What a Body writes | Nearly all is entries. Copying forward is up to a tenth, and padding 1% |
| One simulated disk for all hosts, with the real one's costs scaled to 20 Bodies | Nothing refused until it was 2.4 times slower than the real one. Then **12.5%**, with cores to spare |

At a full disk, as on a full machine, every Body's answers come late. Credit takes that for the Body's own queue and narrows. Waves are cut up, smaller waves cost more writes and more CPU for each value,
and so the queue stays. With the two changes below, the same disk refused nothing, and an input wrote 189 bytes in place of 215.
**768 Bodies on one disk would still write 730 MB/s,** which is more than this one takes.

## Longer waves

| A fixed gap between waves, which the generator sends every 100 ms | CPU | p50, ms |
|---|---|---|
| None | 9.1 | 60 |
| 200 ms, each client at its own moment | 7.2 | 164 |
| 200 ms, all on one grid | 6.6 | 184 |
| 300 ms, with no limit on a runner's intake | 6.1 | 219 |

The grid looked best, and **lost** at 22 Bodies a core. All waves then queue for most of the gap, which is longer than credit allows: 12.6% was not served, against 18.8% with no gap.
Without the grid it was 0.02%. With the grid and 400 ms more of patience in credit it was 0.06%, but 275,000 inputs were refused while the gap was still growing.
In churn at 20 a core, without the grid, that patience cut the senders' own refusals from 2.6 to 1.2 million. A floor under the runners' intake saved 8% on busy cores, where a thread that is kept waiting passes for dear values.

So there is no grid, credit has 300 ms more on a crowded host, and a runner's slice is four times as long there. Together, in the calm at 22 a core:

| | Not served | CPU, with the lab |
|---|---|---|
| Without | 5.9%; 4.4% | 8.6; 8.7 |
| With | 0; 0 | 7.0; 7.7 |

The host goes by how long its clients' waves take, and not by the machine's idle time. That needs nothing of the system, and also sees a full disk, or a leader on another machine.
It takes five busy Bodies, so a home never holds anything back. The price is latency: p50 rises from about 70 to 250 ms, on a machine that might have coped without.

Our first guess was to lengthen the existing gap. That gained 1%, because both `Dispatch` and the writer send once in each, and it would have held up acknowledgements and readers' credit too.

## Not built

The first of these [came later](input-cost.md#state-across-a-plan), as did reused buffers.

| Idea | Measured | Why not |
|---|---|---|
| Runners keep their state across a plan | With pages, reading keys is 2 to 3% of a return, and part of that is for components that moved | Little to gain, and a mistake gives wrong answers. It would be safe for cells whose step is saved, if the next epoch follows directly. It was not measured for a large state |
| Every job on the loop's own thread | 7% less CPU | 1.2% was not served, where the others served all |
| Rests of 8 ms for a host with few peers | 13% less CPU | A fleet's hosts have enough peers to rest already |
| `GOGC=800` | 2% less CPU | Twice the memory |
| A checkpoint indexes one folder at a time | 15 to 25% of a part that is 1.3% | Too little |

## What is left

The fixes since `5e5ee99` cost the fleet nothing that could be measured: 11.1 µs against 11.2, with the lab. [Performance](../docs/performance.md#one-body) has one Body.

With long waves the profile is flat. On disk at 20 a core, the lab takes 17%, collecting and allocating 14%, runners 9%, Go's scheduler 8%, applying the log 7%, reading sockets 6%, the disk's own threads 5% and writing sockets 4%.
An input allocates about 900 bytes: 230 in the leader stream's messages, 210 as they are received, 130 for values that outlive their entry, and 110 in Raft's messages.
Reusing any one of those would save about 3%, and needs an owner for each buffer. None was tried, nor was booking a wave once, or a direct call to the leader's own runner.

## Working off a backlog

On five machines at 15 Bodies a core, all 25 to 29 violations were returns, with a third of the cores idle. Polling each late Body showed why. Its only display had slept for 40 s, 200,000 values waited, and they left at 10,000 to 60,000 a second.
Every output must deliver a new value within 5 s, and order puts that behind all the old ones.

| Cause | Change |
|---|---|
| A host shared at most 512 MiB equally among its busy Bodies. With 70 of them a feed had 41 KB of credit, and a round trip between crowded hosts takes 100 to 200 ms. | The cap is gone. The host shares an eighth of the machine's memory, as it already did on small machines. The peak of a process stayed near 950 MiB, since credit follows time as well. |
| A member that was catching up was made to rest for up to 300 ms between turns, though the backlog's components ran on it. | It counts as recovering while the plan employs it. |
| A draining Body has long turns, so its leader's loop put it last. | It has the precedence of a recovering one, while over 2,000 old values wait for readers that can run. |
| A runner whose replica was behind asked the leader for each few keys. | It gets small states with its start, as a member without a replica does. |
| Gathering a growing heap into huge pages took 13% of the cores in the four seconds after a return. | Gathering rests twenty times as long as it works. |

| 600 Bodies on five machines, one seed | Violations | Slowest flow after a return, s | Time that the worst machine lost to other VMs |
|---|---|---|---|
| Before | 29; 25 | 13.4; 11.9 | not kept; 13% |
| The first two changes | 15; 198 | not kept; 24 | not kept; 40% |
| With precedence | 5; 10 | not kept; 6.4 | not kept; 10% |
| With small states sent too | 135 | 13.6 | 34% |
| With a narrow window for the missed log too | 15 | 8.3 | 13% |

**Other tenants decided more than any change did,** so this table cannot give each change's own gain. We gave one cluster back before seeing that its results were too large to fetch, which left only the counts.
A harsher storm on seven local cores, with 22 backlogs among 80 Bodies, went from 20 violations and 9.1 s to 8 and 6.5 s with the first four changes and others' work of that hour, and to 6 and 5.7 s with the fifth.

The narrow window was a wrong guess: we took the missed log to be in the backlog's way. Drains were no quicker, and the copy took longer. It is in `11793332`.

After these, a backlog still moved slowly until its host's replica had caught up, and a return wrote four times the calm's bytes. The next section has the reason.

## After the run of 12,000

**Decision.** On a host with five or more busy Bodies, a backlog is worked off before the returned replica catches up, credit no longer collapses behind other Bodies' queues, a snapshot takes few trips,
and a restart opens first the members that their Bodies need. A home with a few Bodies behaves as before.

The logs of [that run](fleet.md#twelve-thousand-bodies-on-800-cores) showed that 94% of the 2,447 late Bodies had a member on a machine that was over 85% busy just then; we did not count that for the others. An answer on such a machine takes up to a second, however little was asked.
Every window took that for its own queue. Local traces showed a draining runner with 74 KiB of credit for its steps, intakes of 256 bytes, and snapshots of 600 KiB that took eight pages and two seconds.
So the backlog had not been waiting for the replica. Both were slow until the burst was over, and the replicas' catching up was much of that burst.

The *storm* below is 110 Bodies in 11 processes on eight cores, with three processes away for 36 s. The *churn* takes each host every 66 s in place of 180.
**Other work took up to three of those cores, at a load average of 90 to 200, and each figure is one run.** Bytes and pages can be trusted, and times only roughly.

| Storm | Violations | Slowest flow; resumption, s | Refused by senders, thousands | Missed log sent, MiB |
|---|---|---|---|---|
| Before | 34 | 7.0; 6.7 | 2,015 | 250 |
| All changes | 7 | 5.6; 4.9 | 144 | 60 |
| All but the replica's wait | 15 | 6.0; 5.6 | 266 | 263 |
| All but the drain's credit | 20 | 6.6; 5.9 | 334 | 51 |

| Change | Its own gain |
|---|---|
| A replica that no commit needs waits up to 6 s while a backlog drains, and then gets a snapshot of the little that is left. | Above. The price is that it stays behind for those seconds, so a second loss must wait for its copy. |
| A drain's windows have at least 512 KiB, and allow a second more. Runners hear of that before their plan. | Above. [A budget](budget.md#components-that-compute) has since replaced it. |
| A snapshot starts with 1 MiB, follows its offer at once if that is all, and allows a second of queue. | In churn beside the old build, the median copy had 2 pages for 9, and took 1.0 s for 2.4. |
| A crowded host's windows have at least 128 KiB, and a connection may hold what its reader took in 400 ms, not 100. | Beside a fleet with neither, senders refused 260,000 inputs for 794,000, and on another seed none for 29,000. Beside each other, the first alone refused 64,000 and the second 113,000. |
| A runner counts its leader's crowd as its own, and then takes on at least 32 KiB a round. A return that no component waits for is planned after a second, which spares a second plan for its disk. | Measured only together: the median flow after a return took 1.2 s for 3.9, with 57 violations for 60. |
| A restarted host opens the members that their Bodies can do without one at a time, for up to 3 s. | Not measured alone. Its one pair also differed in the first row below. The price is up to 3 s after a power cut of all hosts, for a Body that no client asks for. |

With 144 Bodies in churn, one run after the other, inputs not served fell from 12% to 2.7%, and the slowest flow after a return from 5.4 to 1.8 s. The machine was quieter for the second.
At four times the load, side by side, the new build saved 20.1 million inputs and the old 19.3, with one violation and three. Its slowest value took 4.6 s, and the old one's 4.1.

| Tried and left out | Result |
|---|---|
| 800 ms of patience on a crowded host in place of 300 | Fewer refusals, but 15 violations for 9, and 26 for 10. A queue for all work delays recoveries. |
| No spreading of a runner's waves over threads | 4 violations for 7, which is noise. |

The replica's wait did nothing at first, because a greeting probes the replica before the leader's next round. With that mended, two early storms were worse than the old build, at 42 violations for 36 and 47 for 26. They had early forms of the first three changes and no spreading. The second also had the longer patience, and lost more cores to other work.
In three pairs side by side in churn, the changes without the crowd's floor gave 48 violations for 52, none for 4, and none for none, and served no more inputs.
We also guessed that leads pile up on a few hosts. They do not, and late Bodies were commoner under leaders that led few.

What is left of a return is flat. On a restarted host a third is building programs, half of that parsing. Across the machine, saving memberships is 3%, JSON 2.5% and compaction 3%. Changes of holders were not reduced.

## Memory under overload, without the cap

    bodylab fleet --seed 4201 --bodies 40 --full 40 --rate 1000 --processes 7 --hit 10 --tick 100ms --warm-up 6s --calm 8s --scenario overload --surge 15 --duration 45s

That ran once at `750dc229` on two shared cores, where each process may share 15 GiB, and once with `GOMEMLIMIT=4GiB`, which gives the former 512 MiB.
The largest process peaked at 829 and 853 MiB. In both it had reached 780 MiB within 45 s of the 135 s of overload.
Nothing was lost. Of six recoveries, two and one were late, by about a second at most, as is [known of crowded hosts](bugs/crowded-hosts.md).

The same seed ran again after the later work on returns, at `85440387` and at `d0221d55`, on a busier machine. Memory peaked at 839 and 868 MiB, and nothing was lost.
**The slowest recovery took 8.0 and 8.1 s, where it had taken 6.0 and 6.1,** and two and three of the six were late. These runs cannot tell whether the code or the machine made that difference.
