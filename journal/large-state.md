# The stall on a return to large state

**The state store has a real cache, and checkpoints grow with what is stored, so that a backlog drains.**
Holding an input back while its path is behind, which is not built here, came with [credit](credit.md).

With 1 GiB of state, the slowest delivery around a host's return was up to 2.6 s. The guess was that its catching up held the
others back. But the stall was as long when the host that returned stored nothing, and plans came within milliseconds.

## The cause

Sampling the leader five times a second showed thousands of values waiting in front of the fold, left over from the loss or
from any hiccup. The return only happened while they drained. They drained slowly because a backlog makes each value dearer,
and the hosts, on three cores, had little to spare:

- **The store had no cache.** Pebble charges each large write to its block cache until it is flushed, and ours had 1 MiB beyond the
  memtables. It reported 0 entries. Reading keys was half of the leader's loop, and most of that was reading blocks again.
- **The fold counted as slow**, at over 50 µs a value, and got 0.5 ms a round however long the rest of the round took. The
  components before it ran ahead, and what they made had to be written to the log.
- **Checkpoints came many times a second**, and each stored whatever was waiting, on every holder, to delete it a moment later.
  The hosts wrote 53 KB for each input when calm, and 85 KB with a backlog.

## What was tried

Each cell lists three alternating runs on an idle 32-vCPU AMD EPYC VM, pinned to three cores. The runs are short, so the state
stays under 1 GiB, and the rates are higher to make up for that. The rows are from different commits.

    bodylab bench --shape large-state --seed 1 --cores 3 --rate RATE --duration 16s --losses 0         # 14s at 10,000
    bodylab bench --shape large-state --seed 1 --cores 3 --rate 6000 --warmup 1s --duration 10s --losses 4 --kinds kill --rest 1s

| Change | Figure | Before | After |
|---|---|---|---|
| A cache of 16 MiB, and a slow turn as long as the time between rounds, up to 2 ms | Slowest delivery at 9,000 a second, s | 11.8, 10.3, 3.1 | 1.6, 2.6, 3.3 |
| Of those, the turn alone | The same at 10,000 | 6.6, 4.1, 6.2 | 3.6, 4.6, 4.2 |
| Then checkpoints of a sixteenth of what is stored, from 4 to 16 MiB, and a cache of 32 MiB | Slowest delivery around a return, ms | unfinished after 42 s; 4,031; 196 | 101, 67, 53 |

The last costs the leader about 35 MiB, at 250 MiB. A small Body's checkpoints are as before, and the cache fills only with what is read.

With the full 1 GiB at 4,000 a second, in one run before and one after on three cores of a shared machine, the worst return was 4.0 s and then
0.11 s after a kill, and 1.05 s and then 0.77 s after a pause. What is left of the second has not been traced.

Tables of 8 MiB in place of 2 were dropped. They cut the CPU of `BenchmarkLargeState` by a fifth, but in the one run on real
hosts, on a shared machine, the store fell behind again and again, and 3% of inputs were refused.

## What is left

The trap is narrower, not gone. At 7,000 a second, a trial with fixed checkpoints of 16 MiB had worst returns of 3.0, 6.7 and 0.15 s, and
the second run missed the 5 s for recovery. Holding a component back while its only reader is behind would keep the backlog in the
inbox, written once and bounded. It was not built, because a slow component would then refuse inputs long before the Body is full.
