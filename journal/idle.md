# What a quiet host costs

**A quiet host beats rarely and on a common grid, links no unused methods, and gives memory back after a burst.**
The beats here were replaced by [the one detector's](failure-detection.md), and the parcels by [blobs](blobs.md).

## CPU

Five hosts with 500 idle Bodies and their clients take 0.030 cores and write nothing, against 0.50 cores and 250 kB/s for NATS with 500 streams (`scripts/figures .,nats idle`, one run on a
busy VM). That is a seventeenth, and the target a twentieth. A third of it is beats to idle readers, and a third each member's look at its clocks every 10 s.

Five hosts at 3 inputs a second took 1.9 to 3.1% of a core and 153 to 177 switches a second, in six runs of the row `quiet` on busy VMs. That row starts 2.5 s after the load.
One run that started after 15 s took 1.5% and 98. A frame is 1,536 bytes for all holders, but a young store's [zeros](rounds.md#the-zeros) made that 11,200 an input over those 40 s.

Hosts now beat once a second: see [failure detection](failure-detection.md) for today's figures. This is what came before.

Five hosts with 500 idle Bodies, each with a connected client, took 0.26 cores. The target is about 0.05. A profile with 200
Bodies (shared machine) had 33% in writing to clients, 29% in the Bodies' loops, which only those heartbeats woke, and 22%
in the scheduler. So a host now [beats to an idle client](client-connection.md) once in 2 s, on a common grid so that it wakes
once for many, and an idle client stops its own ticker.

One run each, on 4 cores of AMD EPYC machines, for the 10 s that begin 5 s after the last Body is formed:

    bodylab bench --losses 0 --duration 0 --bodies 280 --idle 10s    # and --no-clients

| Bodies | Ten beats a second | Now | Now, without clients |
|---|---|---|---|
| 1, for 15 s (shared machine) | 0.021 | 0.019 | |
| 280 (an otherwise quiet VM) | 0.111 | 0.043 | 0.043 |
| 500 (shared machine, with other work on the same cores) | | 0.093 | 0.068 |

So the target is **not shown to be met** with 500; that has yet to run on a quiet machine. About 0.02 is there with one Body: 200 heartbeats a second between the hosts. What
remains with 500, before the change in the next paragraph, was 47% scheduler, 16% loops, 13% the runtime's monitor and 8% writing to clients (shared machine). The
window also holds each Body's last checkpoint. In the second row it held the release of memory described below as well,
which came after 5 s then and now comes after 3.

**A wrong turn.** With 500 Bodies and no clients, busy cores first showed 0.06 to 0.08, and about 1,500 context switches a
second. The failure detector was looking at every link that had seemed late 50 times a second, even if it carried only
heartbeats. It now looks when one is due.

## Memory

Earlier designs are in [What is left](remaining-costs.md). These ran side by side for 30 s under the reference load (shared
machine), each on top of the one before. Figures are MiB resident.

| Design | Followers | Leader | Without storage |
|---|---|---|---|
| As it was | 45, 46 | 51 | 37, 37 |
| The linker drops unused methods (`44ab19a`) | 42, 42 | 50 | 35, 34 |
| The first collection is at 4 MiB (`859a083`) | 42, 43 | 48 | 33, 32 |
| Memory is given back after a burst (`0cded1c`) | 42, 43 | 50 | 28, 27 |
| After three minutes on a quiet VM: as it was | 46, 47 | 50 | 37, 36 |
| The same, with all three | 42, 43 | 47 | 28, 27 |

- **The linker** keeps every exported method once it sees reflection that might call any. protobuf 1.36.11 looks up a method
  named `Methods`, and Go 1.26 added one of that name to `reflect.Value`. The next protobuf does not, and the program shrank
  by 4.5 MB. A test now guards this.
- **The first collection** came at 16 MiB, because our pacing divided by a live heap that was not yet known.
- **Parsing a program** makes some 15 MB of garbage. A host with little to do does not collect again for two minutes, so it
  now does so once when a burst of collections has ended.

Package initialisers were the first guess. The five largest allocate 0.7 MB between them, and were left alone.

A host without storage still misses its 25 MiB. About 21 are pages of the program file, half code and half read-only data,
and 6 or 7 are its own. Going further means a program without Pebble or wazero, and so two kinds of host to install. Bodyline's own code
is 1.9 of the 12.9 MB of code, so trimming it would not do. Writing the file in blocks of 4 KiB, in case the kernel mapped
large ones whole, left 21.2 MiB mapped as before.

### The leader

Its live heap was 8 MiB, half of it Pebble's two memtables, and the collector allows as much garbage again. Collecting twice as
often might save 4 MiB, but p99 ranks higher. Each column ran side by side under the reference load, once, on two cores of a
shared machine. Figures are MiB resident at the end, and at the peak. Later rows also have other changes of that day.

| Design | Leader, 200 s | Followers, 200 s | Leader, 330 s | Followers, 330 s |
|---|---|---|---|---|
| As it was | 47.6; 49.7 | 44.4, 41.9 | 47.4; 50.9 | 42.9, 42.7 |
| No samples for a heap profile, unless one is wanted (`43c6c68`) | 44.9; 47.8 | 44.3, 41.7 | | |
| That, with memtables of 1 MiB in place of 2 (`5aa0841`) | 44.5; 45.8 | 39.6, 39.4 | 43.2; 45.5 | 39.6, 41.3 |

The runtime's table of samples is 1.4 MB and becomes resident page by page. That is our guess at why the leader grew for half
an hour, but **the hour has not been run again**. Neither change moved a host without storage from its 28 MiB.

Smaller memtables should have meant more compaction, and did not. Bytes written were 801 against 802 for an input with one Body, and
1.33 against 1.32 MB/s for each of 14 Bodies at full rate, where the state store had 4.9% of the hosts' CPU profile both times.
`BenchmarkManyShares` wrote 88 to 90 bytes for a key either way.

## An idle member

    bodylab fleet --bodies 60 --processes 5 --scenario calm --full 0 --seed 1 --start $((`date +%s` + 22)) --profiles DIR

That has half `mixed` programs; `--full 60 --rate 10` has only `reference` ones. Without `--start`, the census can come while
programs still wait to be built: one host had 25 of its 60 to go. Figures are KiB of heap for a member, in the median process and the worst.

| Design | Half `mixed` | `reference` |
|---|---|---|
| As it was | 520; 594 | 508; 547 |
| A loaded program keeps no source or files (`13d7baf`) | 472; 543 | |
| Smaller closures for operators, and no spare room in a ledger read from disk (`9c34c40`) | 484; 548 | |
| Memtables of 1 MiB (`5aa0841`), three runs | 420 to 428; 511 to 540 | 424; 494 |

The third row saves about 20 KiB in the profile, which is less than two runs differ by. The worst process has storage,
and shares Pebble between only 60 members. A holder also has its encoded program in memory until its first checkpoint.

Of what is left, about 120 KiB are built components, 85 the graph, 30 the runner and 30 stacks. Three ways to go below 400 were weighed, and not built:

- Building only the components that are placed here would make a recovery wait for the parser.
- Sharing equal parts of expressions would mostly reward our generated programs, which repeat one multiplication.
- Packing `shape.Component` and `component.Instance`, which take 72 KiB, would put accessors between every reader and its fields.

## Holders of large values

In `bodylab scale --scenario crowd`, the three holders had 360, 400 and 525 MiB live near their peaks, and the collector allows half as much again or more.

| Live | MiB |
|---|---|
| Parcels, whole or unfinished, and so the values that wait for a checkpoint | 128 to 224 |
| Pebble's batch for the checkpoint, and the one before while it is flushed | 63 to 132 |
| The same batch again, in blocks on their way to Pebble's journal | 59 to 90 |
| Frames and messages | about 70 |

Unfinished parcels were also copied for each checkpoint, into a list that grew by steps. Storing 4 MiB allocated 18 MB, and
now copies nothing (`edf27f1`); that profile is from after the change. The highest resident size was 865 and 940 MiB in two runs
before, and 797 and 755 after, with other changes between. On those two shared cores one run of each pair gave up after a sender had waited 30 s, so this shows little.

The next step would be to write a large checkpoint as a table and have Pebble ingest it, which needs neither batch nor journal.
That is a second way to commit, with its own order of deletions and its own faults to test, for about a third of the live heap. It was not built.
