# A cheaper input, and fewer rounds for a wave

**The aim was a third less CPU for each input of a full machine. With waves of equal length it fell by a quarter,** from 7.1 to 5.3 µs with the lab. The changes on this page are about 15 points of that, and the rest came with changes to the host.
With 60 Bodies an input fell from 19.6 to 13.7 µs, against a target of 6. The peak of one Body did not move.

Unless it says otherwise, figures are from six cores of a 32-core VM with a load average of 60 to 260. Builds were compared by running both at once on those cores, once. Equal builds differ by 2 or 3% there, so small changes were timed in benchmarks, or by counting.

    bodylab fleet --bodies 60 --full 60 --processes 8 --tick 200ms --threads 4 --warm-up 10s --calm 20s --scenario calm --dir /dev/shm

## The problem

[The whole fleet](fleet.md#the-whole-fleet-again) was 74% busy in its calm. This is a profile of the whole machine at `c718c168`, with 22 Bodies a core and 6.4 µs an input. Churn hardly changed it.

| Part | % |
|---|---|
| The lab: its clients, generator and checker | 19 |
| Runners | 13 |
| Sockets and TLS between hosts | 13 |
| The loop, and Go's scheduler and monitor | 8 |
| Applying, on 3.6 replicas | 8 |
| Members' and leaders' polling | 6 |
| Collecting, and gathering huge pages | 6 |
| Checkpoints and Pebble | 6 |
| Clients' sessions | 5 |
| The rest: proposing, Raft, the log store | 16 |

No function had 4%. Counters showed more than the profile did. At 28 Bodies a core, a wave took 1.6 entries and 23 rounds of its members.

- **A wave was cut in two.** A round shared its intake equally among 25 paths. The busiest outgrew its share, while most of the intake went unused, and its rest took another step, entry and commit.
- **Up to a fifth of the rounds only measured lag,** and each change of level sent every peer a greeting.
- **An entry gave up on a step after 50 ms.** At 34 a core that befell 30% of the waves, and their values were written once more.

## What each change gains by itself

| Change | Without | With |
|---|---|---|
| Unused intake goes to the components that want more: rounds of a runner that were cut short | 46% | 3% |
| A host with many busy Bodies samples lag once a second, and not four times: greetings for 1,000 inputs | 0.53 | 0.05 |
| Those two, and acknowledgements that ride with a held wave: rounds for 1,000 inputs | 16.8 | 12.5 |
| A crowded leader waits 200 ms for steps: entries in churn that gave up. *Without* is from the fuller calm above | 22% | 0.6% |
| A checkpoint takes each page's writes together, ms | 3.6 | 2.4 |
| A follower leaves waiting values in the compressed entry: keeping them, % of two profiles. The whole moved by less than the noise | 1.9 | 0.9 |
| A batch of flat values is validated in one loop, ns a value | 79 | 29 |
| A shorter way through a Go value's numbers and texts, ns to encode; to decode | 74; 80 | 38; 45 |
| A short key is looked up as one number, ns in a warm runner | 354; 300 | 344; 283 |
| Unchanged fields are copied from the row that they came in, the same | 248; 303 | 214; 260 |
| Prefetching by the processor's hints in place of loads, ns in the runners of 60 Bodies | 1,268; 1,311 | 1,037; 1,138 |
| A session is reviewed without a whole status, % of the profile | 0.4 | 0 |

Two were not timed apart: a chain that only passes values on copies them all at once, and a sender adds a group of values to its batch at once.

| Together | Fleet, µs | 24 Bodies with short waves, µs |
|---|---|---|
| All up to `6a0b4b7b`: rounds, checkpoints and values | 8.1 to 7.2 | |
| From there to `cfec34d1`: hints and habits, riding acknowledgements and the review | 6.6 to 6.3 | 14.8 to 13.0 |

These were on new seeds, from `c718c168` to `3b305f79`, which has the host's changes too.

| Load | µs an input | p99, ms |
|---|---|---|
| The fleet on disk, with a wave every 300 ms | 7.1 to 5.3 | 352 to **557** |
| The same every 100 ms, where the new hosts gathered longer waves | 7.5 to 5.0 | 778 to 819 |
| 8 Bodies of `mixed` | 44.5 to 37.3 | 68 to **126** |
| 8 of `wide` | 31.2 to 27.3 | 52 to 63 |

The pairs of the table before had level tails. We did not trace these longer ones.

## Habits

With short waves a third of the time waits for memory. A wave walks 25 paths, and each has its sender, account, feed and subscription out of the cache, one miss after another.
A miss in a list that is asked for together costs about a tenth as much. Such lists were of pointers, and were read, so they kept memory alive and could not name what another goroutine writes.

A hint reads nothing, so a list may be stale. A `prefetch.Habit` therefore notes the addresses that one pass in 64 uses, and asks for them as each later pass begins.
Go has no such hint, so there are two short loops in assembly, for amd64 and arm64. The second has been built but not run. Other processors get no prefetching.

## What it costs

- A host with five or more busy Bodies takes about four times as long to notice that it is slow: a few seconds, ahead of the ten for which it must stay so.
- On a crowded leader, a receipt can wait 200 ms for another host's step, and an output's value can be dated that much early. No component sees that time, since a send or a command still ends an entry that is 50 ms old.
- During a hold, a reader whose host is so short of memory that it gives a window under 32 KiB gets its credit back only with each wave.
- A new leader unpacks up to 512 KiB of values once more.

## What lost

| Trial | Result |
|---|---|
| Holds of 500 ms, with wider windows, on an overloaded machine | 4% less CPU, but 25% of inputs were not served, against 23% |
| S2's better compression | 5% fewer bytes written, for 6% more of the hosts' CPU |
| Checkpoints three times as far apart | 11% fewer bytes and no less CPU. A restart would replay three times as much |
| Sifting writes before the first read of state too | A tenth of that read, and a state whose keys all differ would pay twice |
| Prefetching one feed ahead | 1,058 and 1,156 ns against 1,031 and 1,149 |
| A remainder by multiplying | 287 and 319 ns against 214 and 260. The processor divides quickly, and instructions grew by half |
| In a flood, not judging waiting sends anew, and deleting long stretches unread | 5.24 million saved against 5.17, in three runs each |

The first three and the remainder were changes of a few lines, and are not in the history. The others are, just before the commits that removed them.
Not built: a step that names the values it was fed, in place of sending them back. It would save a quarter of the bytes between hosts, and needs a new version.

## The peak

At a million inputs a second, the leader's rounds take 0.84 µs an input by the clock, so its one loop is the limit. The runner has 45% of that, and Raft and applying 22%.
Four times the credit for steps made rounds longer and saved no more. A flood also waits inside the Body, so no value is [spent](spent-values.md), and checkpoints write up to 140 bytes for each input.
On a 32-core VM that ran nothing else, `cfec34d1` saved 6% less of an overload than `c718c168` did. Three local pairs with a later build went from 12% less to 19% more. Two million a second would take a runner that works beside the loop.

## How dense a machine may be

    bodylab fleet --bodies N --full N --hit N/6 --processes P --tick 100ms --threads 4 --warm-up 10s --calm 10s --scenario storm,churn --duration 60s

Each is one run of `cfec34d1` on disk. The second had 14 s to warm up and 70 s of each scenario.

| | 28 a core, on six shared cores | 24 a core, on all 32 of a quiet VM |
|---|---|---|
| Bodies; processes | 168; 25 | 768; 75 |
| µs an input in churn, with the lab | 5.6 | 6.0 |
| Written in the calm, MB/s | 131 | 622 |
| Not served: calm; churn | 0; 2.0% | **43%; 28%** |
| Worst recovery, s | 1.7 | **10.6** |
| Violations | 0 | **104** |

The large machine was only 72 to 81% busy, and other VMs took almost none of its time. We suspected its one disk. It reported no input lost or unknown; the kinds of its violations were not kept.

Three more runs, of `4cbe0e4e`, did not settle that, because other VMs took 3 to 11 of their 32 cores.

| Bodies a core | Files | Not served: calm; churn | Violations |
|---|---|---|---|
| 24 | On disk | 94%; not played | 0 |
| 24 | In memory | 33%; not played | 0 |
| 18 | On disk | 0; 14% | 125 |

In the last, a write to the disk took about 1 ms in the calm and 4 to 8 ms in some stretches of the churn. The report counted only 15 to 17 cores as busy, since it leaves out time that is stolen or spent waiting for the disk.
So the whole fleet's machines, at 74%, may have been fuller than they looked. A next run should record both.

**A wrong guess.** We took six cores for a fair slice of a machine. They have the whole disk, and perhaps more than their share of its caches.

## 15 Bodies a core

    bodylab fleet --bodies 480 --full 480 --hit 80 --processes 47 --tick 100ms --threads 4 --warm-up 10s --calm 10s --scenario storm,churn --duration 50s

Three runs of `084e37e4`, on a VM with 32 cores, were meant to show whether this density keeps the promises. **Two failed.** Their lists of violations were not kept, so how many recoveries were late is unknown.

| Seed | Verdict | The VM's cores waited for their host, s in all | Not served in churn, with a majority up |
|---|---|---|---|
| 238966557 | Failed | 2,513 | 92% |
| 847978734 | Passed | 368 | 0.31% |
| 389948295 | Failed | 9 | 0.37% |

The first was starved from outside. The third had about 18 cores busy, and is the one to trace.

The same three seeds were run once more at `3526ee27`, on a quiet machine with 32 cores. **All passed**, with no late recovery. No change in between was aimed at this, so the third failure above is still unexplained.

| Seed | Inputs saved, millions | Refused, millions |
|---|---|---|
| 238966557 | 327 | 14.9 |
| 847978734 | 329 | 12.6 |
| 389948295 | 335 | 7.1 |

**A smaller run at the same density failed.** It had 60 Bodies in 7 processes, on four cores of a busy machine, with seed 389948295 at `8f9012b3`. It had 15 late recoveries, of up to 12.5 s, all after one return in the churn, and 19 hosts that were replaced late. Nothing was lost.
