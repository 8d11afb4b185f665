# What limits a fleet on one machine

**The aim was 24 Bodies a core on a VM's disk, and half the CPU for an input. Both were missed.** The disk is the first limit: it sustains 400 to 450 MB/s, and 768 Bodies need about 600. The densest run without a violation had 15 Bodies a core.
The CPU for an input did not fall. It is 1 to 3% higher than at `3b4e5495`, with the changes on this page.

The large runs were on VMs with 32 cores of an AMD EPYC that ran nothing else, a fresh one for each group of runs. The small ones were on four cores of a busy Xeon VM.

## Through a storm and churn

    bodylab fleet --bodies N --full N --hit N/6 --processes 40 --tick 100ms --threads 4 --scenario storm,churn --duration 180s

Each is one run on disk. Three in a row were planned for 768 Bodies, but the first failed so plainly that the time went to lower densities.

| Bodies; for each core | 768; 24 | 576; 18 | 480; 15 |
|---|---|---|---|
| Commit; seed | `7c1379b6`; 795259104 | `1e9d3cf0`; 354309273 | `1e9d3cf0`; 530187959 |
| µs an input in the calm; churn | 6.1; 6.5 | 7.9; 6.5 | 9.1; 6.8 |
| Cores busy in the churn | 25 | 19 | 17 |
| Not served: calm; untouched Bodies in the storm; at its return, % | **91; 35; 63** | 0; 0; **5.8** | 0; 0; 0.001 |
| Not served with a majority up: churn; the 10 s after it, % | **77; 70** | **2.3; 41** | **1.0**; 0.02 |
| Worst recovery: storm; churn, s | **16; 18** | 1.7; **10** | 1.03; 2.5 |
| Worst flow after a return; resuming with a majority, s | **15; 23** | **5.5; 6.6** | 3.1; 3.0 |
| Untouched Bodies' plans; their slowest value, s | **355; 10** | **3; 2.2** | 0; **1.08** |
| Inputs lost; unknown | 0; **6,026** | 0; 0 | 0; 0 |
| Late recoveries; hosts replaced late or never | **750; 345** | **10; 2** | 0; 0 |
| Outputs whose saved values were still missing at the end | **9** | 0 | 0 |

Misses are in bold. At 15 a core, the storm's p99 of recovery was also just over its 1 s, and the untouched Bodies' p99 rose from 147 ms to 442, and to 705 at the return, where twice the calm's is allowed. The waits after reboots were not kept.

**The nine missing outputs were not traced,** since the hosts' logs were not kept. Five seem to be of one Body, whose host could not be replaced for want of a majority.
It may have been late, or have lost a second disk before it had made good the first, or have been stuck for good. The run cannot tell these apart.

## The disk

[Earlier runs](fleet-cost.md#how-dense-a-machine-may-be) refused inputs in a calm while cores were idle, and nobody knew why. This time the disk's counters were sampled through each run.

    bodylab fleet --bodies N --full N --processes 40 --tick 100ms --threads 4 --scenario calm --seed 1

| Bodies; files | Warm-up; calm, s | µs an input | Not served | Cores that other VMs took |
|---|---|---|---|---|
| 768 on disk, twice | 10; 20 | 6.3; 6.1 | 65%; 57% | 2 to 5 |
| 768 in memory | 10; 20 | 6.9 | 21% | 1 to 3 |
| 768 in memory, as a VM's first run | 8; 20 | 6.9 | 8.6% | 0 to 1 |
| The same as its second, without [the crowded loop](crowded-loop.md) | 8; 20 | 6.7 | 0.07% | 0 to 2 |
| 600 on disk | 8; 26 | 6.7 | 15% | 0 to 5 |

On disk, the time of a write jumps from under 1 ms to 12 to 23 ms, about 20 s into the load. The rate then stays near 400 MB/s for about 18 s, and that repeats about every 36 s.
Six writers of `dd bs=256k oflag=direct,dsync` show the same without Bodyline:

| They write | MB/s |
|---|---|
| New files | 1,000 to 1,200 for the first 8.6 GB, then 350 to 430 for 18 s, and then 1,360 |
| The same 1.5 GB again and again | 1,400 to 2,000, for all of 30 s |

So the quick rate is probably that of a cache outside the VM, and 400 MB/s that of what lies behind it. The fleet's logs take some 20 GB, so that recycling their segments does not keep them in that cache.
A smaller ring might, for more checkpoints. That was not tried, since it would gain nothing on a disk that really syncs.

**Few bytes are left to save.** These are KB a second for a Body, with 72 Bodies on three storing processes, after 40 s of load. Nearly every segment is recycled from then on.

| Entries | Pebble | Frames' tables and padding | Copies and zeros |
|---|---|---|---|
| 600 | 70 to 80 | 16 | 1 |

An entry has 41 bytes for an input, on each holder. The value that an output must keep has 28 random letters and a hash.

| An entry of 26,084 bytes, as | Bytes | µs to pack; unpack, with warm caches | |
|---|---|---|---|
| S2 | 17,922 | 25; 6 | As it is |
| S2 and then Huffman | 16,563 | 78; 31 | 8% fewer bytes would not reach the disk's rate |
| Huffman alone | 23,215 | 50; 31 | |
| Zstandard's fastest | 16,418 | 116; 35 | |

Two other entries gave like ratios. So 24 Bodies a core need a faster disk, or holders that do not each write every value.

## The processor

In memory, 768 Bodies keep 26 of 32 cores busy, and after the first 6 to 12 s of load they are served. No part of the profile is large. These are shares of the busy time with 96 Bodies on four cores.

| Part | % |
|---|---|
| The lab, with its clients | 16 |
| Runners | 13 |
| Sockets, TLS and frames | 15 |
| Applying, with unpacking | 9 |
| The rest of the members' rounds: the leader, Raft and polling | 19 |
| Compressing | 3 |
| The log, checkpoints and Pebble | 9 |
| Go's scheduler, monitor and collector | 8 |
| Gathering huge pages | 3 |

Halving that takes another design, and not another round of trims. These three trims were made, and each was measured as its own share of a profile of the first 6 s of load, once.

| Change | Without, % | With, % |
|---|---|---|
| An inspection skips empty folders. It made some 650 scans, and all Bodies are inspected as their load begins, and then once a minute | 6.9 | 2.3 |
| A look at the disk no longer works out every Body's share of memory | 0.25 | 0.09 |
| A round compares the holders' findings without sorting a copy of their list | 0.28 | 0.09 |

These pairs ran at once, with 40 Bodies on two cores each and files in memory. Cells are the hosts' µs for an input, and the lab took 1.1 to 1.3 more.

| Builds | First | Second |
|---|---|---|
| `3b4e5495`; `d24345d8`, which has the three trims and much else | 4.75, 5.38, 5.47, 5.60 | 4.86, 5.48, 5.64, 5.65 |
| With huge pages; without | 5.03, 5.14 | 5.13, 5.36 |

A comparison of the first two builds' profiles found no one function that had grown.

## What lost

| Trial | Result | Why not |
|---|---|---|
| The loop is always in its crowded mode | 7.4 and 7.0 µs, against 7.5 and 7.1 | Within the noise |
| A late wave takes the hold to 300 ms at once, with 28 Bodies a core | 5.5 and 5.2 µs, against 6.0 and 5.9 | p50 and p99 about doubled, and more inputs were refused. It is only longer waves |

Each was an edit of one or two lines, and is not in the history.

**Wrong guesses.** We expected the store to waste a third of the bytes, and it wastes under 3%. We took the run without the crowded loop for a cure, but it was also the first whose memory the VM had already touched, so it shows nothing.
