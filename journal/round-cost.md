# What a round costs beside the release

**A fleet's input is level with `3b4e5495`'s within the noise, with files in memory. On a disk, one Body still costs 2 to 3% more. Halving was missed, and no small change comes near it.**

The figures had shown 125 µs an input on two cores against the release's 115, and 1 to 3% more in a fleet.
The VM has no instruction counters, so the builds ran at once on the same four cores, with one seed, under `perf record`. The machine's load average was about 100.
Two copies of one build differed by 3.1% and by 0.2% that way. A figure is the hosts' µs for an input. *Before* is `cdd0084c`.

    bodylab bench --losses 0 --duration 8s
    bodylab fleet --bodies 14 --full 14 --processes 8 --tick 100ms --threads 4 --warm-up 6s --calm 12s --scenario calm

## What had been added

The gap is about a quarter of what the figures showed. In seven runs on the disk, the later builds took from 2.6% less to 4.0% more than the release, and 2.3% more at the median.
An eighth, on two cores, had 94 against 119, with a p99 over 40 ms for both and 30% fewer bytes written by the cheaper one. So how waves happen to fall can outweigh any difference in code.

Sockets, the disk and the runner cost what they did. The difference is in `Member.Poll`, which had 4,857 samples against 4,503, of about 11,500.
No one call explains it. Polling blobs had 65 more, with the remote holder's depot, and polling the replica 53 more, with sealing and segments. Announcing had 32 more.
Each has nothing to do, and is presumably paid in cold code. The one real mistake was off that path: every status walked the program for undecided joins.

## What each change gains

**A log that is written through the cache keeps its goroutine.** That is every log where a direct write is not possible, as on macOS, without io_uring or in memory.
Each commit had started a goroutine, whose stack was then copied as it grew. `perf` cannot unwind through that, so it showed with no caller, as 3.8% of one Body's profile and 1.7% of a fleet's. It is now 0.2% of a fleet's.
It does nothing for a log that is written directly.

| Files in memory | `3b4e5495` | Before | After |
|---|---|---|---|
| The reference Body, with this change alone | 98.5 | 98.4 | 94.2 |
| A fleet, with this change alone | 8.66 | 9.13 | 8.49 |
| The reference Body | 121; 117; 127 | 123; 127; 126 | 117; 122; 122 |
| A fleet | 7.43; 8.02; 8.08; 8.87; 9.04; 9.38 | 7.92; 8.14; 8.19; 8.68; 8.80; 9.84 | 7.62; 7.99; 7.91; 8.75; 8.77; 9.78 |
| That fleet's largest process, MiB | 124; 121; 139; 139; 151; 115 | 145; 132; 124; 139; 190; 116 | 165; 139; 126; 138; 163; 137 |
| `mixed` at 1,000 a second; `large-values` at 500 | 824; 1,132 | 797; 1,138 | 745; 1,104 |
| The reference Body at 3 a second | 6,871 | 6,845 | 6,583 |

One Body gains 3 to 5%. A fleet gains about 1% at the median of those six runs, and lost 0.8% in one. Against the release it ranges from 3% less to 4% more.
Its largest process was larger in the first three runs, so three more were made. They differ both ways, by far more than one stack.

**A status looks for undecided joins only if the graph has bypasses.** That search was 30 of the 50 samples that statuses took in a fleet, where the release's took 14.
It is 0.2% of the fleet, which is too little to time. The last five rows above include it.

## What lost

Each was committed and then reverted. Both ran on the disk.

| Trial | Without | With | `3b4e5495` |
|---|---|---|---|
| Prefetching a member's parts on a host with one Body too (`b85f5b33`) | 100.5; 98.0 | 101.8; 98.1 | 103.2; 99.3 |
| A list by descriptor in place of the loop's map of watchers (`39dc3cdb`), which had 0.4% of the samples | 118.7; 118.6; 121.3 | 119.9; 120.9; 120.7 | 116.0; 116.7; 117.8 |

The first was the guess that a lone Body waits for data after each sleep. Its failure points to instructions instead, which cannot be prefetched from Go, but no counter has confirmed that.

Not built: skipping idle polls by flags that say when they have work. Each flag is a second form of state that the simulator would have to check, and one missed flag is a stuck Body.

## The budget

These are shares of the hosts' samples. The lab takes another seventh in the fleet, and the client a sixth with one Body.

| Part | A fleet, in memory, % | One Body, on a disk, % | Paid for each |
|---|---|---|---|
| Sockets and TLS | 18 | 21 | Message and byte |
| Go's scheduler, monitor and stacks | 14 | 4 | Wake-up |
| Runners | 13 | 9 | Value and path |
| Judging and applying, on all replicas | 9 | 8 | Path and byte |
| Polls that mostly find nothing | 8 | 14 | Round |
| The loop, its waits and its clocks | 8 | 16 | Round |
| Collecting | 6 | 2 | Byte allocated |
| The log store | 5 | 9 | Entry and byte |
| Raft | 4 | 8 | Entry and message |
| The leader's intake and feeds, and the gateway | 4 | 7 | Wave and path |
| Indexing and checkpoints | 4 | 1 | Key |
| Compressing | 3 | 1 | Byte |
| The rest | 3 | 1 | |

## What stands in the way of half

No part has a fifth of a fleet's cost, so removing any one whole would not do. Sockets, the scheduler, polls, the loop, the store and Raft are 57% of it, and most of that is paid for a round or a message, whatever it carries.
Half would need those to all but vanish, or every part to halve.

Longer waves do that, but they are later answers, and so [no gain](input-cost.md#what-lost). Short of that, a wave needs fewer rounds and messages. That means a change of protocol, such as one entry and one
acknowledgement for all the Bodies that two hosts share. It would tie those Bodies' progress together, and it has not been tried.
