# Large values

## The problem

A value was one record, one log entry and one message, up to 16 MiB of it. [Going wide](going-wide.md) had shown that this
broke promise 4 on a slow link. It was reproduced with `bodylab scale --scenario values`, all hosts and clients sharing one
shaped loopback link. At 400 Mbit/s, small values waited 7.0 s when the leader was killed among values of 16 MiB. At
100 Mbit/s a single such value made the Body refuse small ones as "catching up". Separately, 48 clients could each have
16 MiB in one host's memory.

Times here are single runs on four cores of a shared machine. On a shaped link the link sets them, and repeats still
differed by up to a factor of two.

## The options

| | Why it is not enough alone |
|---|---|
| Name the values that a step passes on | It halves the crossings, but at 100 Mbit/s one value still takes 2.7 s to reach two followers, and 5.4 s to reach four. |
| Bound the bytes in flight | No bound can be below one value. |
| Pieces | They remove no crossing, and without a bound they queue just as the whole did. |

The first two were ruled out by that arithmetic, not built alone. All three were built, as one mechanism.

## Parcels

A large send or step is a *parcel*. Its pieces of 64 KiB are records that mean nothing, and a last, small record unwraps it.
The ledger then judges the inner record at that position, with the same function as any other, so the fence and the
senders' cursors needed no change. A plan among the pieces fences their step.

- **Up a line**, each piece goes into the log as it comes, and is answered once the replicas have it. A send is offered first,
  so a refusal costs no bulk. Only the same sender's later values wait behind it.
- **Down a line**, the same carrier sends large chunks and state. Feeds take turns.
- **In the runner**, steps are saved in order, so one large step would hold up the whole host. The components that made
  something large, and those after them on that host, get a step of their own, and stand still until it is saved.
- **A piece can quote** a value that its step is about to consume, which every replica must still hold. The runner finds such
  values by searching the encoded step, so no component has to declare anything. A record with one field changed is not
  found, and travels again.
- **A checkpoint** stores any unfinished parcel, so restarts, copies and backups needed nothing new. Forbidding checkpoints
  within a parcel looked simpler, but a copy that the majority needs would then wait for a commit that needs the copy.

| Stream of 16 MiB values, leader killed | Before | After |
|---|---|---|
| 400 Mbit/s: small values, median / worst | 2.6 / 7.0 s | 0.10 / 0.63 s |
| 400 Mbit/s: time for the stream | 46 s | 25 to 30 s |
| 100 Mbit/s: small values | refused, before the stream | 0.15 / 0.80 s |
| Loopback: small values | 177 / 780 ms | 33 / 207 ms |
| `bulk-losses` at 100 Mbit/s: five streams, five losses | stopped for 30 s after the first | at worst 1.2 s, or 2.6 s for a paused leader |

Values of 64 bytes take none of these paths. In three alternating pairs of runs at 50,000 a second, the hosts used 25 to 27 µs
an input before and 20 to 29 µs after, and wrote 622 to 637 bytes against 628 to 641.

## How many pieces at once

A fixed window of eight is in commit `78cb09b`. The other design widens the window while answers come quickly.

| Small values, median / worst | Fixed | Following delays (first version) |
|---|---|---|
| 400 Mbit/s, leader killed | 49 / 302 ms | 45 / 298 ms |
| 100 Mbit/s, values of 4 MiB | 164 / 497 ms | 88 / 294 ms |
| 100 Mbit/s, leader killed | 140 / 1,314 ms | 83 / 617 ms |
| Loopback, rate of 16 MiB values | 44 MiB/s | 46 MiB/s |

The fixed window's queue grows with the number of busy lines and the slowness of the link, so the other won. The simulator
then moved its constants. Allowing 25 ms of delay took a jittery disk for a full link, so it allows twice the quickest answer
and 100 ms. A widest window of 64 was too much for a link that slows suddenly, and a narrowest of 4 too much for several
lines on a slow one; they are 16 and 2.

The simulator's first load, pieces of 8 to 64 bytes, made ordinary traffic into parcels, more than a slow disk could carry.
It now has pieces of 256 or 1,024 bytes, and one large value in 32. A path that is offered more than it can carry falls
behind with any design.

## A backlog on a long path

About 1 seed in 2,300 still missed the limit for recovery: after a long outage or a flood, on links of 5 ms, a path took over
5 s to work through its own backlog. Counting each line's items showed that offers and waits between parcels cost little. The
lines were busy throughout, at 16 pieces for each commit of about 55 ms.

But whatever is on its way when a link slows must cross before a plan can, which is what the `large-values` story tests. So each
design was run against both: `wrong-guess` with links of 5 ms and pieces forced on, which makes the miss common, and that story.

| Window | `wrong-guess`, forced | `large-values` |
|---|---|---|
| At most 16 | 44 of 300 | 0 of 100 |
| At most 64 | 2 of 300 | 3 of 100 |
| At most 128, past 16 only while answers take under 150 ms | 1 of 400 | 8 of 150 |
| At most 32, and repeats stop | 20 of 400 | 0 of 150 |
| 128 shared between the busy lines up | 8 of 400 | 3 of 150 |
| Past 16, one more each 25 ms | 9 of 400 | 0 of 150 |
| Past 16, its own size again each 250 ms, up to 256 | 3 of 800 | 3 of 600 |
| The same, but not for 10 s after a piece took 350 ms | 3 of 800 | 1 of 800 |
| The same, after 250 ms | 6 of 800 | 0 of 800 |

The last is what is built (`internal/flight`); the others were trials and were not committed. Growth by time, not by round trips,
is what tells the two cases apart: a backlog that matters lasts for seconds. A window falls back to 16 when its line has nothing
to send, and one round of answers that are a little late narrows it by only an eighth, because a jittery commit used to close it.
Forgiving every such round let queues grow: in `bulk-losses` at 100 Mbit/s small values waited up to 1.9 s around a kill, against
1.0 s both before and now (single runs, shared machine).

Keeping a wide window for 750 ms after its last use halved the forced failures (11 to 6 of 1,200), but broke `large-values` for 2 seeds in 400, and was not kept.
Unforced, about one seed in 100,000 still fails, such as 123764.

The second column is of a form of the story that had been given faster links and more kept log after it failed; it is now `large-values-uneven`.
With its first links and log again, `large-values` fails for 1 seed in 1,100.

The first column is not zero; the story's promise came first. Removing the trade-off would take pieces that travel outside the log, so that a plan could overtake them.

A client that tired of waiting offered the same batch through another host, and both copies travelled to the end. The leader now
answers the second once it has the first. That seemed a likely cause, but alone it changed nothing measurable (54 of 400).

**Copies of the state** had four pages of 1 MiB on their way, which is 400 ms on a link of 80 Mbit/s. Where that queue was in the
network, heartbeats waited in it and live peers were taken for lost. A copy now uses the same window, allows 30 ms of queue, and
cuts its pages to half the window. On a modelled link of 80 Mbit/s its longest queue is 110 ms, with the link 99% used; allowing
50 ms gave 162 ms. **It was not enough:** live peers were still taken for lost, because heartbeats were being [dropped, not delayed](full-links.md).

## What pieces did not fix

**The slowest holder fell behind.** Pieces were answered at the majority's pace. With five streams at 100 Mbit/s, one run in two
had a plan 0.3 s after a loss, yet small values waited 5.8 s. The likely cause is that their input had moved to the holder with
Raft's 8 MiB queued before its line. An answer now waits up to a second for every replica. Without that, 6 of 100 seeds of the
`large-values` story miss the limit; with it, none of 800.

**Raft repeated its probe.** A new leader sends a follower its missing entries again at each answer to a heartbeat, and on a
slow link heartbeats pile up behind the first copy. The story's trace showed five copies ahead of the plan. Repeats now go empty.

**Many middling values.** 48 senders of 300 KiB, just under the size of a parcel, held small values up for 5.9 s at
100 Mbit/s. Any sent value over one piece is now a parcel: 0.56 s.

**A send was refused for its own pieces.** It was admitted again when unwrapped, and with a small room for unsaved records it
never got in. It is admitted once, when offered.

## Memory

A host reads two of the largest requests at a time, and leaves the rest in their clients' sockets. Refusing them was the other
choice, but a refusal comes only after the value has crossed the link, and it would cross again. With 48 clients of 16 MiB, their
host now has under 40 MiB live, and was resident at 112 MiB.

That run's peak had seemed to be about the clients' host. With that bounded, the holders reached 1.3 GiB, more than the 785 MiB of
any host before: values came twice as fast, quoted ones were not counted while a checkpoint was being written, and a heap profile
showed the state store copying each value five times or more. Counting them, and slowing parcels for a busy store, gave 914 MiB. Storing
a large chunk in parts of 512 KiB gave 876 MiB, which is within the noise, but also bounds a page of a copy. It is still the
weakest figure here.
