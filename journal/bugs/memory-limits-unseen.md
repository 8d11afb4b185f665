# Hosts missed three kinds of memory limit, and `recover` all of them

**Found by** an independent tester (a model), and by [the audit](../audit.md), whose hosts died under `ulimit -d`.

**How it showed.** A lone host in a version 1 control group of 128 MiB was killed after about 1,000 values of 30 KB. `recover` of a million keys was killed in 256 MiB, where hosts had built and served them.

**Cause.** `hardware.Memory` read only `memory.max`, which is of version 2. Only `run` gave Go's collector the limit, so other commands let garbage double the heap.

**Fix.** It also reads version 1, `RLIMIT_DATA` and `RLIMIT_AS`. Of the address space it counts half of what the runtime has not reserved at the start. Every command sets the collector's limit.

**What this does not show.** Go keeps memory mapped after it has given it back, so both resource limits count more than is in use. The audit's rare deaths were not replayed.

**Tests.** `TestControlGroupsOfBothVersionsLimitMemory`, `TestResourceLimitsBoundMemory` and `TestEveryCommandKeepsWithinTheMachinesMemory`.
