# Memory under a backlog

**The store's cache is large only while keys are looked up, and a backlog that grows does not enlarge the checkpoints.**
With two smaller changes, the largest host takes about 120 MiB while a backlog of small values builds up, is copied and drains. Some runs still pass the target of 128.

## The problem

Under 256 MiB of waiting values of 1 KiB, the largest host took 194 MiB, where the last release took 153 and the target is 128.
Heap profiles at the end of each phase, and the collector's trace, showed a live heap of up to 78 MiB, with half as much again in garbage. The program's file adds 33.

| Live, at most | MiB | Why |
|---|---|---|
| Pebble's block cache | 35 | A drain or a snapshot reads each block once, and Pebble caches them all. |
| A checkpoint, four times over | 11 each | The values, their stored form, Pebble's batch, and its journal's blocks. Checkpoints [grow with what is stored](large-state.md), and a backlog counted. |
| The batch of the checkpoint before | 11 | It stays until it is flushed. |

No single commit was to blame. The peak is set by whichever collection falls amid two checkpoints, so the same build gave 154 to 191 MiB.

## What each change gains

Each row is on top of the one above, except where it says so. Cells list every run of `bodylab scale --scenario backlog --factor 0.25`, on four cores of a busy VM, as the largest host's MiB.

| Change | Values wait | A holder joins | They drain | |
|---|---|---|---|---|
| The last release | 121, 123 | 118, 117 | 153, 143 | |
| As it was | 191, 155, 154 | 137, 138, 131 | 154, 170, 188 | |
| Long scans shrink the cache to 4 MiB, and lookups restore it | 134, 138, 137 | 121, 126, 118 | 116, 118, 135 | |
| *Not kept:* only keyed state ever enlarges checkpoints | 118, 123, 124 | 95, 99, 102 | 114, 123, 114 | The drain wrote 29% more and took 18% more CPU, since it stored more values on their way out. |
| Only keyed state does so while the backlog grows | 127, 123 | 99, 101 | 143, 115 | |
| The store lets go of a write's values once they are in the batch | 119, 122, 123 | 93, 95, 93 | 128, 126, 138 | |
| A small heap with 48 to 72 MiB live gets a fifth of that in garbage, not half | 113, 110, 110 | 92, 96, 104 | 119, 115, 118 | |

The hosts' CPU for the three phases was 30 to 34 s before, and 32 to 34 after. Before the last row, a backlog of 1 GiB took 125, 107 and 127 MiB, in one run.

Four later runs of what was kept peaked at 128, 122, 120 and 169 MiB. In the last, queueing the values took 60% longer than usual with the same CPU, so the shared disk had probably stalled a checkpoint.
Squeezing the heap from 40 to 80 MiB gave 127, 112 and 138, and was not kept. `bodylab scale --scenario state` took the same time and CPU in every phase as before, and less memory.

## Not built

Pebble can ingest a finished table, which needs neither batch nor journal. That is a second way to commit, with faults of its own, and its values would not be kept apart from their keys, so every compaction would move them.

A disk that is much slower for the state than for the log still lets up to 64 MiB of log wait in memory. Pausing sooner would hold small values up for a whole checkpoint.
