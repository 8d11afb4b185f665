# Overload

**Replaced by [credit](credit.md): nothing is refused by strain any more.**
What stands is that the throttle spares the log.

## The problem

In the [full-size fleet run](fleet.md), the saturated machines collapsed before any fault. Values took 40 s, processes grew to 6 GiB,
11 million inputs ended unknown, and 199 recoveries did not finish. That run could not be repeated, so the collapse was sought on
one machine. Three causes each show there. Which of them mattered most on the real machines is not known.

Every figure here is from one run on a shared machine, and is rough. All runs have `--processes 7 --tick 100ms --threads 4`, with every
Body at the full rate. "Before" is `8c00883`.

## 1. The throttle slowed the log

A connection that loses packets [has its rate cut](full-links.md). That suits a copy, which can wait. The log comes as fast as values are sent,
so the first cut left a queue, the queue made the session count as overfilling its link, and each further loss cut again. With
packets of 60,000 bytes, one loss is enough for a cut. `ss` showed the busiest connections near the floor of 512 KiB/s.

60 Bodies in three network namespaces, on 8 cores with time to spare, joined by a program that drops packets at random:

| Build | Loss | p99 | Slowest value | Unknown inputs | Largest process |
|---|---|---|---|---|---|
| Before | 2% | never | 24 s | 423,164 | 938 MiB |
| Before | 6% | never | 29 s | 2,221,330 | 1,899 MiB |
| `76fb79e` with no throttle | 6% | 344 ms | 0.9 s | 0 | 681 MiB |
| `76fb79e`, whose limit is at least twice the recent peak of ordinary messages | 6% | 385 ms | 0.6 s | 0 | 696 MiB |

Copies and large values are slowed as before. A log that is catching up no longer is, though its hosts still wait 2 s for each other.

## 2. Nothing refused in time

Every limit was in bytes or values: 8 MiB unsaved, 32,768 values for each input. At 5,000 small inputs a second those are tens of seconds
of work. The one limit in time needs 2 s with no commit at all. So a saturated host took everything, and its queues and heap grew.

Each member now follows the median time for which its work waits for the host, and tells the leader (`body/strain.go`). From 125 ms the
leader refuses a share of new values, and from 375 ms all. It heeds itself, the sender's host, those that run components, and holders that
a majority needs. The time is taken inside the host and not from end to end, because slow links, large values and slow components make
queues that refusing small values would not cure.

## 3. The busiest Bodies waited longest

A worker serves first whoever has had least. When it is saturated, small turns fill it, and a leader waited 1 to 2 s for each of its own.
A value needs about six. Waiting now pays off what was used.

140 Bodies on 8 cores, which is roughly a fifth more than they can do:

| Design | Scenario | Untouched Bodies: p50, slowest | Refused for strain | Slowest recovery | Largest process |
|---|---|---|---|---|---|
| Before | calm, 10 s | 5.0 s, 16 s | 0 | | 1,630 MiB |
| Refusing, from 200 to 600 ms | calm, 20 s | 1.7 s, 12.5 s | 24% | | 1,044 MiB |
| Also waiting counts (`76fb79e`) | calm, 20 s | 1.3 s, 6.0 s | 16% | | 1,000 MiB |
| The same | storm | 1.1 to 1.8 s, 6.2 s | 17% | 7.1 s | 1,164 MiB |
| From 125 to 375 ms, and 4 s of precedence after a loss | storm | 0.7 to 1.0 s, 4.4 s | 22% | 4.1 s | 1,051 MiB |
| With the two corrections below (`9e9cc63`) | storm | 0.5 to 1.3 s, 5.6 s | 8% | 5.9 s | 1,057 MiB |
| Before, with the whole machine and its disk busy | storm | 14 s to never, 52 s | 0 | did not finish | 3,308 MiB |
| `76fb79e` with the 4 s, beside that run | storm | 2.1 to 7.2 s, 16 s | 33% | 8.8 s | 1,218 MiB |

**Two corrections.** A fleet with time to spare refused 36,121 values when its hosts returned, because a Body that catches up rests on
purpose. Its waits now count a quarter. And a badly starved host still reached 20 s while no event waited over 2.2 s. The likely
reason is that a runner gets 20 ms of each turn and receiving has no such limit, so waits count four times once a runner has had a backlog for 2 s.

One storage process with two fifths of a core, among fast peers; 65 Bodies in a storm, side by side:

| Build | Slowest value of an untouched Body | Slowest recovery | Largest process | Violations |
|---|---|---|---|---|
| Before | 45 s | did not finish | 1,488 MiB | 76 |
| `9e9cc63` | 14 s as the load began, 8.8 s in the storm | 4.4 s | 819 MiB | 0 |

## With time to spare

| Side by side | Before | `9e9cc63` |
|---|---|---|
| 70 Bodies, 55 of them hit: p99 of the others in the calm, and on the return | 162 ms, 236 ms | 168 ms, 242 ms |
| Their slowest recovery, and values refused for strain | 0.54 s, 0 | 0.53 s, 0 |
| `bodylab bench`: p50, p99 and peak | 2.5 ms, 4.7 ms, 440,000/s | 2.6 ms, 5.4 ms, 440,000/s |

## What is left

- With every host saturated, recovery can still take 6 s, and longer at worse overloads. Noticing a silent leader takes 2 s there, and
  an election took up to 2 s more and several terms. Stretching the waits of an election by the strain gave 4.8 and 5.8 s, and was dropped.
- The slowest values take 3 to 6 s, and more where the load begins at once. Strain takes over a second to build and to fade.
- Work does not move off a strained host. All the Bodies that depend on it refuse.
- A host that is starved can be given up as silent, or have its disk count as stalled. Both cost plans: 205 in the last run of the long table.
- A link that is too slow for the log is not strain, so it is still bounded only in bytes. So is a holder that nobody waits for.
