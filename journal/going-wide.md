# Going wide

**Every stated limit is run on real processes beside a pulse of small values, and a loop that keeps growing in an overfull Body is paused.**
The fixed windows here were replaced by [credit](credit.md), the handling of large values by [blobs](blobs.md), and that of slow components by [errands](slow-values.md).

## The problem

The product had been tuned on one workload: 200 components and values of 64 bytes. Nothing had been run at the stated
limits. `bodylab scale` was written to do that on real processes. Each scenario checks its own answers, while a pulse of 200
small values a second shows what it costs everyone else.

All figures are from a 32-vCPU VM at a load average of 40 to 110, and most are single runs. Times moved by a factor of two
between repeats, so only large gaps were acted on, and CPU seconds were trusted over wall time. No run gave a wrong
answer. Today's figures are in [docs/scaling.md](../docs/scaling.md).

## Stalls, replans and memory

**A crowd of large values ended the epoch again and again.** Each feed and each client had a window, but a line had none,
and the transport drops a channel that queues 256 MiB. That ends the epoch, after which everything is sent again. Now the
leader has 4 MiB of values on their way down a line, with feeds taking turns and small values passing, and a gateway has
16 MiB on its way up.

| 48 values of 16 MiB at once | Needless replans | Worst small value | Most memory |
|---|---|---|---|
| Sending, before / after | 11 / 0 | 6.3 / 1.1 s | 1,978 / 1,277 MiB |
| Feeding their outputs | 2 / 0 | 5.7 / 0.27 s | 1,984 / 1,159 MiB |
| Receiving | 0 / 0 | 1.5 / 0.07 s | 1,349 / 854 MiB |

**Bulk shut out small values.** Two values of 4 MiB fill the room for unsaved records, and then every sender was told that
the Body was overloaded. A sender within its share of that room is now always taken. Beside values of 4 MiB, the pulse
went from 689 ms typical and 1,509 ms at worst to 30 and 141 ms. The store changed in the same step.

**The cache of a host without storage had no bound.** Keys of a component that is waiting for a fetch were never evicted,
and a component with more state than cache is waiting at the end of every round. Each round also scanned all those keys:
1.9 of 24.5 CPU seconds for 300,000 keys. Only the keys of the waiting call are pinned now.

Four more were found by reading, and not seen on real hosts:

- A follower whose state store lags kept every unapplied entry in memory. It keeps about 16 MiB, and reads the rest back.
- A round had no bound in time, so 1,000 slow components would each take a turn before the host did anything else.
- A runner's start holds all its timers and was one message. Past 64 MiB no plan could have begun. It goes in pieces.
- Timers had no limit. Refusing inputs at 1,000,000 was built first and did nothing: all 3,000,000 values were accepted
  before the component had set that many. The limit is now on the component, and fails the value.

Text of exactly 16 MiB was refused, because its length counted too.

## The state store

Filling state or a backlog spent its CPU in Pebble's compactions, and looking up an absent key read a block from every
level. Values of 1 KiB and more now live in blob files, and tables have Bloom filters.

| CPU seconds of all hosts | Before | After |
|---|---|---|
| 256 MiB of state in keys of 4 KiB | 63, writing 10.0 GiB | 23, writing 3.6 GiB |
| 256 MiB of backlog | 27, writing 6.1 GiB | 18, writing 3.1 GiB |
| 300,000 keys from a host without storage (with the cache's fix) | 25 | 13 |

At 1 GiB the profile had 22 s in writes of 4 KiB, 12 s in opening files again and 26 s in moving values, of 202. A write
buffer, 2,000 open files for 128, and moving values at 250 files a table for 100 gave 146 s and then 136 s. That is
13 times the cost of a tenth of the state, the one figure that still grows faster than the work.

The damage tests caught the price. Pebble 2.1.7 panics when a blob file is missing or has a bad footer, and its
source shows that it would for a bad block met while rewriting one, on its own goroutine. So the files are listed before the first compaction, footers
are checked on opening, and single files are never rewritten.

## The collector

With 16 MiB values a host reached 1.3 GiB, of which heap profiles showed up to 200 MiB live. `GOGC=200` suits a small heap
of pointers, but large values cost a collection nothing. The percentage now follows the part of the heap that has pointers.

| Side by side | Memory with 16 MiB values | CPU seconds |
|---|---|---|
| 200% | 1,336 MiB | 13 |
| Down to 25%, with at least 32 MiB of garbage | 735 MiB | 24 |

That was too dear, so the floors became 50% and 64 MiB, which gave 721 MiB and 24 s in a later run on its own. The saving
in memory is clear; what the gentler floors won back was lost in the noise. Draining 1 GiB went from 574 to 344 MiB.

## A slow component

A leader ran its own runner up to eight times before it looked at the network. It now stops after 1.5 ms, and a component
with slow values gets turns of 0.5 ms in place of 2 ms. The second change cost it 1 to 6% of its rate, in two pairs of runs.

| Median of the pulse beside | At first | Stopping early | Short turns too |
|---|---|---|---|
| 0.15 ms a value | 47 ms | 31 ms | 16 ms |
| 14 ms a value | 223 ms | 77 to 116 ms | 105 ms |

Such a turn now [grows back to 2 ms](large-state.md) while the host spends that long between rounds.

## Tried and dropped

With one value in 500 of 2 MiB, at 5,000 a second, 2 to 9% of inputs were refused as overload. Giving large values four times the room,
and not charging them to their sender, cut that to under 1%, but the median latency rose from 0.16 s to 1.5 and 3.9 s. The
Body really was overloaded, and refusing says so.

## Large values

A large value was one record. On a shared link of 400 Mbit/s, small values waited 3.2 s behind one of 16 MiB, and 8.3 s behind a
stream. That link carried 4 MiB/s of values, a twelfth of its rate, which was the number of crossings: to the leader, to the input's
host and back, to the output's host and back, to the reader, and three records to each of two followers.
[They now travel in pieces](large-values.md), and cross six times.

## A wrong guess

10,000 components seemed to write 70 to 145 KB for each input, against 3 KB for 2,000, and the checkpoint's JSON was the suspect.
But the process had passed 51 MiB to `write` while the kernel charged it 2,414 MiB. The likely cause is the one in
[log-store.md](log-store.md): the program is one large write, and the cache pages that it leaves are then counted whole.
What reaches the device was not measured.

## Loops that feed themselves

A loop that copies its values, or circles for ever beside an unread output, grew without bound although every input was refused.

| Option | Why not |
|---|---|
| Send its values to `errors` | That stream is bounded, so saved values would be dropped. |
| Pause every loop in an overfull Body, as clocks are | A loop whose own waiting values fill the Body could never work them off. |
| Pause at a higher mark | Values can swell many times on their way in, and take an honest loop past any mark. |
| **Pause a loop while it is larger than when the Body became overfull** | Chosen. |

Growth in the loop's delays is excused in the proportion that values came from outside or from a backlog, which the cursors give exactly.
At first only timers were held. On real processes, a loop that doubled its integers then went on from 13 to 19 MiB against a limit of 8,
because its delay still took in its backlog, and a number is far larger in a delay. A paused component now takes no values either.

What remains: while that excuse holds, values that grow on each round without multiplying are bounded only by the limit on a value.
