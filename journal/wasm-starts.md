# Starting a WebAssembly module for each call

**Each call still gets a new instance that runs its own start. The module's data is joined into a few segments, and its memory's room is used again.**
That makes a module built by Go about three times as fast. A snapshot of a started module would be faster still, but would change its answers.

## The problem

A module built by Go managed under 200 calls a second. The guess was that its runtime's start was the cost, and the plan was to restore a snapshot taken after it.
The profile of `BenchmarkCall` said otherwise. Of the calling thread's time, the start was about a quarter.

| Cost | Share | Why |
|---|---|---|
| Copying the data | 35 to 55% | Go's linker cuts it at each run of eight zeros. That leaves 11,000 to 18,000 segments, and wazero evaluates an offset for each, with two allocations. |
| Making and growing the memory | About 25%, and the collector's work besides | It was 5 to 8 MB of garbage for each call. |

## What each change gains

These are microseconds for a call, in three alternating runs on a busy VM. The second module also uses `encoding/json`, `fmt` and `math/rand`.

| Module | Before | Only the room reused | Only the data joined | Both |
|---|---|---|---|---|
| `examples/wasm/go` | 5,964; 7,193; 6,907 | 3,702; 4,800; 4,001 | 2,999; 5,412; 3,375 | 1,785; 1,980; 1,837 |
| A larger one | 7,788; 6,738; 6,785 | 4,948; 4,316; 6,313 | 4,003; 3,462; 4,424 | 2,344; 2,585; 2,576 |
| `news.wat` | 36; 36; 36 | 20; 18; 19 | 37; 37; 36 | 18; 19; 19 |

The first version of the join gave up on segments that were out of order, and so gained nothing on Go's modules. It now sorts them, and gives up only if they overlap.

## Why there is no snapshot

Go's runtime draws one seed through `random_get` as it starts, and `math/rand` follows from that seed. Every call that began from one snapshot would therefore roll the same dice,
and a module that picks a delay or an id would repeat it for ever. Nothing outside the module can find the seed to replace it.
A snapshot is sound only for a start that draws no random bytes, and Go's always does. So it was not built.

Its floor would be one copy of the memory, at about 0.2 ms. Of what is left now, half is the module's own start, and the rest is in equal parts wiping the memory, copying the data and filling the table.
