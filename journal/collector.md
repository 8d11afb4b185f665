# The collector in a host with one Body

**Each Body may have at most 32 MiB of garbage, and the heap is squeezed only where memory is short.**
A house of 1,400 components takes 108 MiB where it took 270. The target of 50 MiB at 200 components is missed, and no setting can meet it.

## A large program had a fleet's allowance

`gcPercent` took a heap with over 8 MiB of pointers for many Bodies on a server, and let it have up to eight times its size in garbage.
One program of 1,400 components has such a heap. The collector's trace showed 32 MiB live, and a collection at 290.
The host now counts its Bodies. From 16 on, that limit is above the old one and changes nothing.

These are alternating runs of `bodylab house --size 1400 --rate 3000`, each pair on its own seed, on four cores of a busy VM.

| | Before | After |
|---|---|---|
| The largest host, MiB | 267, 291, 256, 281, 244 | 108, 108, 107, 108, 110 |
| p99, ms | 34, 35, 29, 28, 47 | 40, 30, 34, 83, 24 |
| CPU an event, µs | 474, 464, 473, 443, 491 | 508, 477, 477, 478, 490 |

So it costs about 3% of the CPU. The medians of p99 are equal, but the worst run is worse. A sixth pair (283 and 110 MiB; 35 and 381 ms) ran beside a compiler, and is left out.
At 5,000 a second the cost is plainer. [Beside the last release](house.md), and so with other changes too, the CPU was 7% higher in all three pairs, and p99 was 37, 44 and 40 ms against 47, 24 and 27.
That tail did not hold up: with [three small changes](misses.md#what-was-gained), five later pairs had a median of 34 ms against 46.

## The squeeze cost rate

A heap with 48 to 72 MiB live got only a fifth of that in garbage, which [keeps a board under 128 MiB](backlog-memory.md) during a backlog. A host near its peak rate has just such a heap.
The rule now holds only if the process's memory limit is under 512 MiB, as on a machine with less than about 680.

| The reference, on four cores | With the squeeze | Without |
|---|---|---|
| At 500,000 a second: p99, ms | 30, 39, 38 | 31, 42, 47 |
| At 650,000: thousands of inputs refused in 5 s | 0, 480, 184 | 0, 344, 0 |
| At 800,000: the same | 758, 1,454, 1,624 | 729, 1,117, 1,145 |
| The largest host under a backlog of 256 MiB, in MiB | 128, 122, 125 | 131, 133, 126 |

That is a trade. A machine with memory to spare gives about 5 MiB for fewer refusals near its peak, and a board keeps the old behaviour.
The first idea was to delete the rule, and let Go's own memory limit do the squeezing. With `GOMEMLIMIT=80MiB`, one such run took 127 MiB, beside 118 with the rule and no limit, so the rule stayed.

## Why 200 components still take 80 MiB

| Part of the leader, at 5,000 events a second | MiB |
|---|---|
| Pages of the program's file | 41 |
| The live heap | 11 |
| Garbage: 300 ms of allocation, at 12 KB an event | 20 to 32 |
| Stacks, and the runtime's and the store's own memory | About 8 |

The first two alone pass the target. The file's pages are clean and shared among hosts, so the system can take them back, and this machine maps 32 MiB of them in pieces of 2 MiB.
A copy of the file in memory, without such pieces, was no smaller: 81 MiB beside 82.
`GOGC=100` gave 72, 73 and 74 MiB in place of 90, 87 and 91, but a p99 of 54, 63 and 47 ms in place of 36, 29 and 23, so it was not taken. The garbage shrinks by itself as an event allocates less.
