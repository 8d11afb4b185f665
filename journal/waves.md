# The cost of a wave

**A wave keeps a record for each sender, and a step keeps a part for each component. A step's counters are written as distances from their
neighbours** (`ledger/step_record.go`). That took a fifth off the bytes. CPU fell by about 3%: with 60 Bodies an input costs 17 µs, and the
target of 6 is **missed**. The rebuilt path that might reach it is [described below](#the-design-that-was-not-built), and was not built.

## The problem

After [the round](rounds.md), [the evaluator](evaluator.md) and [the client](client-path.md) were rebuilt, 60 Bodies still cost 18 to 21 µs an input,
against a prototype's 4. We expected several commits for each wave, and JSON on the path. Counters in a trial build showed otherwise.
For one Body's wave of about 125 inputs, 24 ms apart:

| Entries, and so commits | Sends | Steps | Commands, in JSON | Parts | Writes of state | Bytes, before compression | Rounds on each holder |
|---|---|---|---|---|---|---|---|
| 1 | 23 | 2 | 0.65 | 180 | 105 | 21,000 | 2 to 3 |

There is no commit or hop to remove, and decoding JSON is 0.8% of the hosts' time. The time goes on each path's and component's own structures, which
59 other Bodies have pushed out of the caches since the last wave. The hottest lines do next to nothing: appending to a stream's list of
chunks is 2.7%, and reading one field of a component was 1.1%.

## Method

A shared 32-vCPU AMD EPYC VM, with a load average of 30 to 150. Runs of one build, a minute apart, differed by a third. So the builds of a comparison ran
**at the same time**, on the same 16 cores or on equal sets of their own. Copies of one build then differed by 2 to 6%. Latency under that load means little, and is left out.

    bodylab bench --seed 1 --losses 0 --bodies 20 --warmup 3s --duration 4s

Twenty Bodies have the same 24 ms waves as 60, and four or five such runs together press on the caches as much.

## Where it stands

`d44f7ab` against `363afde`. CPU includes the client.

| Load | Figure | Before | After | Target |
|---|---|---|---|---|
| 60 Bodies | CPU, µs | 17.4, 17.1 | 16.9, 16.6 | 6, **missed** |
| | Bytes written | 275, 275 | 241, 236 | |
| `--cores 2 --warmup 60s --duration 15s` | CPU, µs | 108, 102 | 101, 100 | 90, **missed** |
| | Bytes written | 552, 562 | 442, 445 | 500 |
| The same, after 25 s | Bytes written | 648 | 747 | 500, **missed** |
| `--conditions home --cores 4`, after 3 s | CPU, µs | 123, 134, 137, 157, 137 | 120, 159, 129, 138, 139 | |
| | Bytes written | 1,557, 1,257, 1,591, 1,583, 1,231 | 1,141, 1,157, 1,168, 1,136, 1,156 | |
| Six kills | Recovery, median and worst, ms | 60, 81 | 45, 89 | |

The 500 bytes are met only once segments are recycled. Until then each is first filled with zeros. A shorter log gets there later, which is the
likely reason for the worse figure after 25 s. A loaded host also asks for fewer waves, so an idle machine may write more than 445.

## What each change gains by itself

CPU is the hosts' µs for an input, with 20 Bodies.

| Change | Without | With | |
|---|---|---|---|
| A sender remembers its inbox, a stream knows its kind, writes find their folder once, and `Held` is a counter (`8721d77`) | 18.5, 18.2, 19.4 | 17.4, 16.8, 18.2 | Measured with a loop that read several varints at once, which the next change made needless |
| Counters as distances (`03d8095`) | 22.2 µs, 265 B | 22.0 µs, 223 B | One Body, after 3 s: 1,125 B to 784 |
| The leader finds a send's input in its sender (`363afde`) | 1.2% of the profile | Not timed apart | |

These add up to more than the 3% of the whole, which was also all that a run of 20 Bodies showed (19.2 to 18.6). Trust the smaller figure.

A component inside a chain took about 14 bytes of every step, for a version, a cursor and a head. Compression found little in them, since every item
had another position. It now takes three. The step that is judged is the same, so no rule changed. Format 1's steps keep their kind of record and its reader.

## What was tried and left out

All were trial switches, and are not in the history. The first three ran beside the build that took 17.4, 16.8 and 18.2 µs.

| Trial | Result | Why not |
|---|---|---|
| Followers apply five entries at a time | 16.6, 15.8, 16.8 | 6%, but a new leader would first have 100 ms of entries to apply, and recovery matters more |
| Touching a ledger's arrays in order before a large entry, so that the misses overlap | 16.8, 15.8, 17.6 | 4%, which is near the noise. It costs in proportion to the program, not the entry |
| Huge pages for the heap | 17.1, 16.6, 16.8 | 2%, 1% and 8%, much [as before](rounds.md#what-failed), and the memory is dear on a small host |
| Goroutines that stay for the next job that runs apart | Growing stacks fell from 1.9% to 0.6% of the profile; 18.6 µs to 18.2 and 18.5 | Too little for more concurrency in the loop |
| Bodies' waves in eight phases, so that they do not queue behind each other (60 Bodies, one run after another) | p50 19.7 ms and p99 40, against 22.8 and 40; context switches up by half | No room came of it for a longer gap: at 32 ms, p99 was 55 to 59 ms |

## What is left

The hosts' profile with 60 Bodies, before these changes, which moved no row by more than two points.

| Part | Share | In it |
|---|---|---|
| Applying, on three replicas | 22% | With the tip's 4%: chunks 6.4, reading steps 3.5, state 3.0, letting go of the entry 2.5, checking parts 2.5 |
| The runner | 15% | The machine itself 1.6, finding keys 3.0, composing the step 3.0 |
| The leader taking sends and steps | 7% | The tip 4.0 |
| Feeds, receipts and deliveries, at both ends | 9% | |
| System calls | 10% | Writing to sockets 5.2 |
| Go's scheduler and new stacks | 6% | |
| Allocating and collecting | 8% | Partly counted above |

The client adds 3 to 4 µs, of which the lab's generator and checker are about a third.

## The design that was not built

Both targets need the unit of bookkeeping to be the wave, and not the path. No single part is worth more than a tenth, so they only pay together.

1. **One send for a connection's wave**, with one sequence, one operation, one waiter and one receipt. Each value names its input. A refusal of one input
   must then be a range in the receipt, and credit for a slow path must be taken out of the middle of a wave.
2. **A stream is a list of references into entries.** An entry stays whole until its last value is consumed or stored, with one index from stream to offset.
   A value that its own entry consumes, as two of three here are, never becomes a chunk. A feed is then one item for each line and entry.
3. **One version for each host and epoch**, in place of a part for each component. A chain has counters only at its ends and at its filters. The plan
   must then record the chains, since a replan has to work out the rest.
4. **State stays in the log.** A replica notes where a step's writes are, and reads them only at a checkpoint.

The first, second and third each change what replicas judge, so each needs new records beside format 1's, and the simulator's full sweep.
They bear on about 40% of the hosts' time. Even if all of that went, an input would cost 11 µs. The rest is the runner's cold keys, the kernel and the client,
and the only lever that we found for those is a longer gap between waves, which the p99 of 40 ms rules out.
