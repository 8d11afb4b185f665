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

## Still open

A host with the C library begins with 1.8 GiB of address space, and each further thread can reserve more, which no limit on the heap bounds. It has no test, since that depends on the library. The audit's seed was not replayed.

**Tests.** `TestControlGroupsOfBothVersionsLimitMemory`, `TestResourceLimitsBoundMemory` and `TestEveryCommandKeepsWithinTheMachinesMemory`.
