# What each value costs, and what is left of it

**These changes take 2 to 3% off a fleet's CPU, and under 1% past capacity. The aim of 5 µs an input, from 6.5, cannot be had from the cost of a value.**
In its first minute a busy host also takes little more than half of the memory that it did.

Figures are from four cores of a 32-core Intel VM, of which other work kept 10 to 25 busy. Two builds ran at once on those cores, with one seed and one `--start`, and files in memory.
Such pairs differ by 3% or so, mostly because [their placements do](#gathering-the-work). So small changes were judged by their share of a profile, or by two benchmarks that shared one core.

    bodylab fleet --bodies 48 --full 48 --processes 8 --tick 200ms --threads 4 --warm-up 8s --calm 25s --scenario calm --dir /dev/shm

## The budget

This is that command's profile with seed 101, without and with the changes, in µs an input. The machine was slow then. The least that a part could take is estimated, mostly from warm benchmarks.

| Part | Before | After | Least | Why it takes more |
|---|---|---|---|---|
| Runners | 0.77 | 0.77 | 0.3 | A wave finds each path's code and keys out of the cache |
| The lab | 1.20 | 1.15 | 0.5 | Sockets, TLS and waking are over a third |
| The leader, without compressing | 0.47 | 0.46 | 0.15 | It works for each of 25 paths, and not for each value |
| Applying, on 3.5 replicas, without unpacking | 0.40 | 0.39 | 0.15 | The same |
| Compressing and unpacking | 0.30 | 0.30 | 0.18 | Entries of 30 KB become 20, by short matches |
| Indexing and sifting writes of state | 0.19 | 0.11 | 0.04 | Each replica reads every write once more, at 11 ns or over |
| Allocating and marking | 0.53 | 0.57 | | The largest items are the buffers of messages and frames |
| Page faults and huge pages | 0.31 | 0.29 | 0 | The heap is still growing |
| All, with the cost of waves | 6.99 | 6.79 | | |

The rows overlap where they allocate. In a profile of the whole, the prefetching loops had 4%. No other line of the project's own code had over 0.7%, and only two had over 0.3%.

## What each change gains by itself

| Change | Without | With |
|---|---|---|
| Writes are sifted before they go into a map (`55d72be4`): ms for the first read of 20 s of writes | 2.3; 2.4 | 1.5; 1.5 |
| The same, with a quicker sifter: ms for their checkpoint | 2.2; 2.5 | 1.8; 2.0 |
| A host with many busy Bodies indexes nothing at leisure (`705bcf52`), % of three profiles | 1.3; 3.4; 1.2 | 0 |
| A chain takes a row without copying an item (`fa8679e6`), ns in a warm runner | 308; 378; 411; 559 | 284; 354; 387; 546 |
| Short texts are checked without a loop or a call (`bb448885`), ns to validate a value | 63; 64; 84; 99 | 46; 48; 68; 81 |
| Arrivals are sorted out in place (`44d00b52`), % of a profile | 0.80 | 0.59 |
| The client binds a type once (`80273d23`), and the lab draws a burst's values together (`3538d4cc`): sending, % of a profile | 5.2 | 4.4 |
| The heap grows over minutes (`9f8f5fbb`), µs an input | 5.32; 7.38; 5.54 | 5.19; 6.93; **5.63** |
| The same: the largest process, MiB | 686; 502; 558 | 372; 302; 309 |

The warm runner's gain did not show in the fleet's profile.

| All together | Without | With |
|---|---|---|
| 48 Bodies, as above: µs; p99 in ms | 6.99; 233 | 6.79; **373** |
| 36 in 25 processes, with a tick of 100 ms | 8.46; 266 | 8.28; 274 |
| 70 in each fleet, past capacity: µs; % not served | 5.45; 5.5 | 5.43; **6.1** |
| `bodylab bench`, µs | 146; 150; 129 | 148; 150; 127 |
| `bodylab house`, µs | 224; 228; 215; 218; 220; 231 | **227; 239; 217; 220; 222; 232** |

The house took about 1% more in the median of six pairs, and none took less. A profile of the last pair had the changed code at 2.3% of both builds, and 0.9% fewer samples in all after the changes. We found no cause.

## The heap

A busy host was allowed 512 MiB of garbage at once. On this VM the first touch of memory takes about 2.7 ms for each MiB, since the hypervisor must find it.
So moving the growing heap into huge pages was 2 to 7% of every profile of a first minute, and that is when a restarted host has most to do. A collection takes about 1 ms for each MiB that is live.

| Garbage allowed | Huge pages and faults in the first 50 s, % | Marking, % |
|---|---|---|
| 512 MiB | 7.2; 6.5 | 3.0; 3.3 |
| 160 MiB | 3.9 | 4.3, for ever |
| **128 MiB, and 1 more for each second at work, up to 512** | 4.4 | 4.8, and then as before |

By those prices, a host that lives for three minutes does best with about 300 MiB, which is what it has by then. One that lives for longer pays for the same memory as before, only later.
Where fresh memory is cheap, its first minutes may cost up to 1.5% more. A host with up to four Bodies never had more than 128 MiB.

## What lost

### Gathering the work

Components stay where they are, so a placement is an accident of the deploy's moment and of each loss since. Among 200 Bodies a value made 0.90 trips from the leader to another host, and 1.05 after 150 s of churn. With the best holder leading it would make 0.44.

`28cff16f` has a host with many Bodies move plain components, and then the lead, once the better member is steady and prompt. By the end of a run that reached 0.55 to 0.61 trips, against 1.15 to 1.23.

| Without; with | Calm: µs | Calm: p99, ms | Churn: µs | Churn: not served, % | Worst recovery, s |
|---|---|---|---|---|---|
| Seed 71 | 9.14; 9.06 | 141; 164 | 7.6; 7.5 | 1.7; 1.6 | 1.2; 4.8 |
| Seed 72, at capacity | 8.12; 8.68 | | 8.25; 8.29 | 4.0; 4.3 | 2.0; 2.2 |
| Seed 71, also on crowded hosts | 7.60; 7.25 | 113; 193 | 7.45; 7.28 | 2.3; 2.8 | 1.9; 2.3 |

Two calm pairs had suggested that a trip costs a tenth, so we expected 5%. But a crowded host has no time for plans that nothing needs, and churn scatters the work again.
We also infer that it overloads the few processes that offer everything. The busiest already takes over twice the mean, and a Body goes at its pace. `b4903901` removed it.

### Others

| Trial | Result |
|---|---|
| Profile-guided builds ("Take a fleet's profile for optimised builds") | From 52 s of samples: 0.7 and 6.7% less. Without cgo, as releases are: 0.7 and 1.0% less, and with waves of 300 ms 1.8 and 3.0% more. From a thin profile: about 4.5% more in three pairs, against a build with cgo. Each such build compiles everything again, in over 4 min of CPU and 830 MB of cache |
| The program's code in huge pages, by `MADV_COLLAPSE` on a copy of its file | 1.3% more, and 3.1% less |
| Prefetching into the second cache only | The hints fell from 4.2 to 3.7% and the runner rose by 0.3 points, in one pair |
| Skipping spent values eight at a time (`6a2f1b82`) | 0.81% of a profile against 0.80. The time goes to the values that are there |

The second and third changed at most two lines, and are not in the history.

## What stands in the way

The evaluator, ciphers, checksums and encodings, which no design avoids, are under 1 µs. Most of the rest is paid for each path of each wave, on each replica, in memory that sixty other members have pushed out of the cache.
The same code takes 6.7 to 7.1 µs with waves of 100 ms and about 5 with 300, in fleets of 40 and 44 Bodies. So the length of a wave outweighs everything here.

Two designs could each give 2 to 3%, by estimate, and were not built:

- An entry that keeps its values apart from its records, so that a follower need neither unpack nor walk them. That changes what the judge checks.
- An evaluator that takes each instruction through all of a wave's values. A fold's values depend on each other, so it would need a second form of every operation.
