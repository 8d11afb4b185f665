# Large values

**Parcels, described here, were replaced by [blobs](blobs.md).** What stands is the lane for pieces, the window that follows delay, and a step of its own for what is large.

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

- **Up a line**, each piece went into the log as it came, and was answered once the replicas had it; it now
  [goes ahead of its entry](#pieces-beside-the-log). A send is offered first, so a refusal costs no bulk. Only the same sender's
  later values wait behind it.
- **Down a line**, the same carrier sends large chunks and state. Feeds take turns.
- **In the runner**, steps are saved in order, so one large step would hold up the whole host. The components that made
  something large, and those after them on that host, get a step of their own, and stand still until it is in the log.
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

This section and the next are about the first design, in which pieces shared a queue with everything else. It is in commit `b1ad4c6`.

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
It was lightened to pieces of 256 or 1,024 bytes and one large value in 8, and then in 32. We told ourselves that a path which is
offered more than it can carry falls behind with any design. That was wrong: those links and disks had no limit on bytes at all,
and only our window had. The first loads are back.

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

The last is what was built; the others were trials and were not committed. Growth by time, not by round trips,
is what tells the two cases apart: a backlog that matters lasts for seconds. A window falls back to 16 when its line has nothing
to send, and one round of answers that are a little late narrows it by only an eighth, because a jittery commit used to close it.
Forgiving every such round let queues grow: in `bulk-losses` at 100 Mbit/s small values waited up to 1.9 s around a kill, against
1.0 s both before and now (single runs, shared machine).

Keeping a wide window for 750 ms after its last use halved the forced failures (11 to 6 of 1,200), but broke `large-values` for 2 seeds in 400, and was not kept.
Unforced, about one seed in 100,000 still failed, such as 123764.

The second column is of a form of the story that had been given faster links and more kept log after it failed; it is now `large-values-uneven`.
With its first links and log again, `large-values` failed for 1 seed in 1,100.

A client that tired of waiting offered the same batch through another host, and both copies travelled to the end. The leader now
answers the second once it has the first. That seemed a likely cause, but alone it changed nothing measurable (54 of 400).

**Copies of the state** had four pages of 1 MiB on their way, which is 400 ms on a link of 80 Mbit/s. Where that queue was in the
network, heartbeats waited in it and live peers were taken for lost. A copy now uses the same window, allows 30 ms of queue, and
cuts its pages to half the window. On a modelled link of 80 Mbit/s its longest queue is 110 ms, with the link 99% used; allowing
50 ms gave 162 ms. **It was not enough:** live peers were still taken for lost, because heartbeats were being [dropped, not delayed](full-links.md).

## Pieces beside the log

With the first loads back, the design above failed often, and one experiment said why: with no window at all, every backlog drained
in time, and only the thin links failed. So the 5 s went on waiting for answers while links stood idle. In a queue that plans share,
what is on its way must be small in case the link slows, and large to drain a backlog. No tuning can give both.

| Option | Verdict |
|---|---|
| Refuse inputs while a path has a backlog | Not built. The backlog is then the client's, and a new value still waits behind it. |
| Pause bulk from a loss until the plan | Not built. It cannot call back what is already queued, which is the delay. |
| Keep large values in a store of their own, and log only a name | Not built. Restarts, catch-up, copies, backups and trimming would each need a second path. |
| Send a piece ahead in another lane, and then its entry without the bytes | Built. The log on disk is as it was. |

- **A lane of their own.** The transport already let one lane overtake another. A line now sends its pieces in a third, and the
  receiver answers on arrival, not on commit. The window simply doubles until answers are late. The rules for slow growth, rest and
  wariness are gone. Pieces are handed over only while the socket takes them, so a link that slows is left with little.
- **The leader relays each piece** to the replicas as it comes, and logs it once they all have it. Its own sender is not sent it
  back, which saves a crossing.
- **Entries are abridged.** A follower puts the bytes back from its stock, and checks a CRC of the whole entry. If it lacks a piece,
  it says so and gets the entry whole, so nothing but speed depends on the stock. A new leader assumes that the old one has supplied
  the followers.

| Failed seeds | One queue | One queue, no window | Beside the log, first version |
|---|---|---|---|
| Any story, one large value in 8 | 1 of 500 | 7 of 500, all on thin links | 0 of 500 |
| Any story, pieces of 8 bytes | 37 of 500 | 7 of 500, the same | 0 of 500 |
| `wrong-guess`, one in 8 | 4 of 100 | 0 of 100 | 0 of 100 |
| `wrong-guess`, pieces of 8 bytes | 29 of 100 | 0 of 100 | 0 of 100 |

The simulator had to learn the new lane. On a thin link the lanes take turns at one rate, and 16 KiB of pieces, which
stands for 1 MiB in the kernel and the network, cannot be overtaken. That is 0.4 s on the thinnest link.

The first version failed 19 of 500 seeds of `large-values`, and larger sweeps found more. Each was traced.

| What happened | Change |
|---|---|
| A returning holder was sent pieces only once it followed the log, so what it lacked kept growing | It is sent them as soon as it has a line. |
| A repeated append could not be restored, because its pieces were dropped when first written | They stay until the entry is applied. |
| A step overtook a send that was offered before it, and the stock dropped its pieces as passed | Parcels are logged in the order in which they arrive. |
| A window that followed commit times closed at every stall of a disk or link, and 21 of 3,000 `chaos` seeds with pieces of 8 bytes failed | A fixed 2 MiB may be ahead of the disks: 10 of 3,000. |
| A component stood still for an offer, the relay and a commit | A step goes unasked, and the component goes on once it is in the leader's log: 1 of 3,000. |
| A feed sent one large chunk for each credit, about 20 a second on links of 5 ms | It may go into debt while a parcel is on its way. |
| Each new runner shipped 8 values and stood still, while a flapping holder ended an epoch twice a second | A turn that makes bulk uses its whole time. |

**The late timer** of the first load was no fault of the clocks. At `78cb09b`, with pieces of 8 bytes, a timer fired late in 40 of 600
`clocks-jump` seeds, and in none once steps were kept from being shipped. A timer's name made its step large, and its component
stood still behind the other parcels on its line. With the new design 2,000 such seeds pass. A component's timers do still wait
while it has a large step on its way.

Real processes, in seven runs of each design on a shared machine. The second row is the mean of the phases' medians.

| `bulk-losses` at 100 Mbit/s: median run (range) | One queue | Beside the log |
|---|---|---|
| Slowest small value | 2.3 s (1.5 to 2.7) | 2.2 s (1.5 to 3.1) |
| Usual small value | 383 ms (250 to 488) | 473 ms (365 to 550) |
| The last phase, until all large values arrive | 37 s (33 to 38) | 28 s (21 to 30) |

Allowing 40 ms of queue in place of 100 failed 6 of 800 `chaos` seeds with pieces of 8 bytes. Allowing 30 ms only while the socket is
full gave 444 ms (234 to 580), which is within the noise, and was not kept. One run of `values` on loopback gave 74, 73 and 55 MiB/s for
values of 1, 4 and 16 MiB, against 78, 76 and 61 before.

What it costs, and what is left:

- Pieces wait for the replicas in touch, so one whose link stalls holds up all large values; see [below](#links-that-flap).
  Going on without it sends it entries whole, ahead of plans, which is what thin links cannot bear.
- The same happens if a stock overflows, at 64 MiB for each member. With batches of 6 to 11 of the largest values, which hosts now
  refuse, 6 of 200 seeds missed the limit. It also overflowed while [a returning holder](#a-returning-holder) caught up.
- The pieces of an entry are no longer compressed between leader and follower, or on disk.

## Links that flap

With pieces of 8 bytes, 3 of 5,000 `chaos` seeds missed the limit while a host's links flapped, and so did seed 439440 unforced.
We blamed the wait for every replica. That was mostly wrong. The stories `flapping-leader` and `flapping-replica` were written to
make the miss common, and their first round was timed with links of 5 ms. The table counts the recoveries that took over 3, 4 and 5 s of
simulated time. Only the last row was committed.

| | Seeds | Leader flaps | Another replica flaps |
|---|---|---|---|
| As it was | 200 | 22, 9, 2 | 11, 4, 4 |
| Relay to nobody, and so wait for nobody | 200 | 30, 19, 16 | 8, 5, 2 |
| A window that never narrows | 200 | 4, 1, 0 | 3, 0, 0 |
| As it was | 600 | 83, 30, 11 | 32, 12, 6 |
| The three changes below | 600 | 33, 5, 2 | 10, 2, 0 |

- **A stall is not a queue.** Each cut made every unanswered message late, so the window closed, and the link was cut again before it
  had reopened. A queue drains at the path's pace, but after a stall the answers come in a burst. Such a burst now leaves the window
  as it is, if answers were timely before the silence. This was most of the gain.
- **A replica that flaps is not waited for**, if the others are a majority. It must have been lost twice running in one boot. Leaving out
  any that had just returned gained more, but failed 21 of 179 seeds of `large-values`. Leaving out one whose answers were 1 s
  overdue failed 4 of 351, and still 1 of 1,000 if any message counted as an answer. A thin link can be silent for that long, and
  the replica then gets entries whole just when the next loss makes it needed.
- **Somebody must take over.** In seed 439440 the leader did resign, but won again and stayed: earlier splits had left both other holders
  doubting their own links for 30 s, so neither was willing. A holder with a doubt over 5 s old now takes over from one with a fresh one.

Three more trials changed nothing that could be measured: keeping a flapping member out of plans for longer, logging pieces while a
returning member has no line yet, and having a leader doubt its links whenever it loses its majority.

What is left is a link that keeps stalling but is never taken for lost, above all the leader's. It is up half of the time, and
a backlog needs many round trips. The leader could resign when all its lines stall together, but so they do when its host is
merely busy. That was not built.

## A returning holder

At `e657e0e`, 1 of 6,000 runs of the `large-values` stories missed the limit: seed 467 of `large-values-cramped`, built with `-tags noasm`.
The leader paced pieces only by replicas that were following its log. One that was taking a copy was sent every piece, but set no pace,
so its stock overflowed. The entries then had to travel whole, the links slowed, and the leader was lost. Seed 57929 has the same outcome.

Commit `451cfd3` has a fix, and a story that aims at this, `large-values-return`. There a holder that is starting or catching up sets the pace too, once it has missed a quarter of a stock. That leaves room for the pieces
that are not logged yet, and a short absence costs nothing. Pieces wait for it a second at most, as for any replica, so they slow to about
2 MiB a second and never stop. Once it has missed a whole stock, waiting saves nothing, and ends. Standbys and stalled disks set no pace.

| Seeds 1 to 100 of `large-values-return` | Failed | Stocks that overflowed |
|---|---|---|
| As it was | 12 | 52 |
| Paced by a holder that is ready | 1 | 21 |
| And by one that is still starting | 0, and 0 of 1,000 | 18 |

Only the last was committed. It cured seeds 467 and 57929, and **was taken out again**, with its story. Its cost had been worked out but not measured: 8 s for
a value of 16 MiB. Then the same fault schedule ran between real machines, once on each build, with different seeds and machines:

| Longest, with a majority | Without (`ea71dd9`) | With (`451cfd3`) |
|---|---|---|
| Gap in a path of large values | 4.2 s | 11.7 s |
| The same for values of up to 16 MiB | 6.2 s | 10.3 s |
| Wait of one value | 7.5 s | 36.7 s |

That is about what the arithmetic said, though one pair of runs does not prove the cause. Wiping a holder is common, and the cured failure needs a returning holder,
slowing links and a lost leader together. A better fix would let a holder that is catching up skip the pieces that its copy will cover.

## What pieces did not fix

**Full links and repeated losses.** Between real machines held to 80 Mbit/s and saturated with large values, five leaders were lost in 30 s. Small values
waited 3.0 s at most, but one large path's outputs delivered nothing for 25 and 30 s. All 129 values arrived in the end. It was not traced. The likely
cause is that every unfinished parcel starts again under a new leader, so keeping carried pieces across a change of line is the next thing to try.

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
