# The cost of waking, and the order of a round

**A busy loop waits in its own poller, followers hear of small commits in batches, and listeners get their batches before the broker's next step.**
With fewer allocations, a device's message takes 5 to 11% less CPU and 4 to 8% less time. That meets the target for CPU at 5,000 a second. Those for latency, and for CPU at lower rates, are still missed.

## The problem

After [the last tuning](wave-gathering.md), CPU was 26 to 32% of RabbitMQ's against a target of 25%, and latency two thirds against a half. We traced every system call and switch of the three hosts at 1,000 messages a second.
Each message took 3.6 sleeps of a loop, 12 calls of `epoll_pwait` and 3.2 settings of a timer. These are typical times for one that met no other, on a busy VM:

| Part | µs |
|---|---|
| The listener reads it, and its wave reaches the leader | 80 |
| Two steps of the broker, the program, and Raft | 160 |
| The entry reaches the follower, which starts its write | 130 |
| The sync | 350 |
| The follower writes to the leader and to the subscriber | 80 |

The rest of the 1.4 ms is the load's own wake-ups, and the wait for an earlier sync. The trace also showed orders that were saved, and still waited 260 µs because their round went on to the next step.

## What each change gains by itself

Figures are medians of the ratios in 4 to 12 pairs of runs with one seed, at 1,000 a second unless a rate is named. *Busy* is a VM with a load average of 50 to 270, where the builds ran at once on six cores.
*Quiet* is an idle one, where they took turns. Two equal builds differed by 1% of CPU on the first, and on the second anything under about 4% is noise.

| Change | Where | Gain |
|---|---|---|
| A busy loop dozes (`8503b81f`) | Busy | 4% of CPU. For webhooks 16%, and 17% of p50. For one Body at 5,000 a second, 3%. |
| Commits are told 16 at a time, or after 100 ms (`ef32db1f`) | Busy | 3% of CPU. For one Body 2%, and for 20 Bodies 7%. |
| Batches leave before the next step (`c89989d5`) | Quiet | 5% of p50 and 16% of p99, at the same CPU |
| JSON is read into one list of tokens (`8c9f5445`) | Busy | 1.3 µs for the benchmark's message, not 2.2. A list of 500,000 takes half the time and memory. |
| That, and fewer copies and lookups in the broker (`f7c5a393`) | Busy | Nothing that showed, but 3% of CPU in overload |

On a quiet VM, with the other changes of that hour, these are the medians of three to six turns. The highest rate is of two.

| Figure | `c718c168` | `e19410d7` | RabbitMQ, two runs |
|---|---|---|---|
| CPU a message at 100, 1,000 and 5,000 a second, µs | 1,610; 754; 207 | 1,560; 712; 191 | 4,849–5,351; 2,433–2,610; 806–829 |
| p50 and p99 at 1,000 a second, ms | 1.44; 3.06 | 1.27; 2.73 | 2.0–2.2; 3.4–4.0 |
| Highest rate held | 35,000 and 40,000 | 40,000 and 45,000 | |

On twelve loads drawn at random, on the busy VM, the medians were 9% less CPU, 11% less at p50 and 13% less at p99. The bursts did not change beyond the noise.
In overload, webhooks passed 8% more, and 20 Bodies were no slower. One Body at 300,000 inputs a second took 2 to 7% less CPU with the first two changes, but its p50 was 9 and 13% higher, in two sets on the busy VM.
That should be looked at on a quiet one.

**Dozing** had [failed twice](commit-cost.md#what-failed). This time Go's poller stops watching the loop's descriptors meanwhile, so no second thread wakes for each packet.
The driver keeps one of Go's cores, so it dozes only with two more to spare, and never in a program that embeds a host.

We first chose to doze by the mean wait. The many short waits within one exchange made that true at 100 messages a second, where it cost 7% more, since Go's monitor stays awake and interrupts a long doze. Each wait now weighs as much as it lasts.

## What failed

All are in `89bafc72`, each behind a variable, except the call that reads code ahead.

| Design | Where | Result |
|---|---|---|
| The broker's small steps at least 1.2 ms apart | Quiet | 7 to 12% less CPU, which still misses the target, and p50 up by 15 to 25% |
| A step does not wait for the leader's write | Quiet | 4% off p50 for 1% of CPU, but [that wait saves 14%](commit-cost.md) on a busy machine |
| The loop hears nothing but the disk while it writes | Both | 3% less CPU when busy and 3% more when quiet, and p50 up by 5 to 11% |
| That, and a step waits for the whole commit | Busy | 5% less CPU, and p50 up by 11% |
| The log's write starts before peers are written to, and deliveries go before acknowledgements | Quiet | Nothing. It matters only where a woken follower takes the leader's core. |
| No limit of 16 on the third holder's batches | Busy | Nothing |
| No grid for a crowd's waves | Busy | The same rate in overload |
| The leader reads the 300 KB of code that a step runs, just before it | Busy | It cost as much as it saved |
| A subscriber's acknowledgements wake nobody until 16 have come | Both | 1% less CPU when busy, and about 5% when quiet. `SO_RCVLOWAT` also holds back pings and QoS 2, so a safe form needs a timer and would still delay them. |

## What is left

Samples of one step fell on over 3,200 lines of the cache, and each runs once between two sleeps. So no function matters, and only less code or fewer commits would save the 10 to 20% that the targets for CPU need.
Fewer commits cost latency. All but the quickest 15% of messages take over 0.95 ms, against a target of 1.05 for the median.
