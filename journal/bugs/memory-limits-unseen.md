# Hosts missed three kinds of memory limit, and `recover` all of them

**Found by** an independent tester (a model), and by [the audit](../audit.md), whose hosts died under `ulimit -d`.

**How it showed.** A lone host in a version 1 control group of 128 MiB was killed after about 1,000 values of 30 KB. `recover` of a million keys was killed in 256 MiB, where hosts had built and served them.

**Cause.** `hardware.Memory` read only `memory.max`, which is of version 2. Only `run` gave Go's collector the limit, so other commands let garbage double the heap.

**Fix.** It also reads version 1, `RLIMIT_DATA` and `RLIMIT_AS`. Of those two it counts half of what is not mapped at the start. Every command sets the collector's limit.

**A wrong guess.** `RLIMIT_DATA` first counted in full, and hosts that were linked with the C library still died. It counts all that is mapped, and each of their threads has a stack of 8 MiB.
A lone host was sent 3,000 values of 30 KB, once or twice for each cell:

| Limit | `78350ae1`, with the C library | In full, with it | Half of the rest, with it | Half of the rest, `CGO_ENABLED=0` |
|---|---|---|---|---|
| `ulimit -d`, 256 MiB | Died | Died | Lived, at 251 MiB | Lived, at 148 MiB |
| `ulimit -d`, 384 MiB | Lived, at 340 MiB | Died | Lived, at 291 MiB | Lived, at 156 MiB |
| `ulimit -v`, 2 GiB | | | Died | Lived |
| `ulimit -v`, 3 GiB | | | Lived | Lived |

A host with the C library still died under `ulimit -v`, since that library reserved an arena for each thread. It [now has one](stalled-subscribers-fill-memory.md#the-peak-grew-with-the-cores), and lived at 2 GiB in three runs of three, where it died again with the arenas allowed. The audit's seed was not replayed.

**Tests.** `TestControlGroupsOfBothVersionsLimitMemory`, `TestResourceLimitsBoundMemory` and `TestEveryCommandKeepsWithinTheMachinesMemory`.
