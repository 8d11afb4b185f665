# Catching up on a saturated host

**A new holder votes once its seat is on disk, before it has the state. Programs load when they are needed, and a Body that is catching up yields to those that are undisturbed.**
The workers measured here have since become [one loop](rounds.md), and [credit](credit.md) bounds their queues.

The large fleet runs lost data in churn, and stalled untouched Bodies for seconds when hosts returned. Both were reproduced on
5 or 10 cores of a shared machine, kept 80 to 100% busy. Every figure here is from one such run, with other work on the
remaining cores, and is rough: the same design gave a p99 of 0.9 s in one run and 2.2 s in a similar one.

## Restoring redundancy

    bodylab fleet --bodies 400 --processes 25 --scenario churn --duration 100s --seed 1     # on 5 cores

Timing each stage of 218 replacements showed that the new host was the limit. It joins 109 Bodies at once, with a quarter of a core.

| Median time from the new host's start until | |
|---|---|
| Invited | 0.4 s |
| Joined: two handshakes and two syncs each | 2.3 s |
| Given a seat | 2.9 s |
| Copy begun | 4.4 s |
| Copy installed, after which it may vote | 6.5 s |

The next host of the neighbourhood goes at 5.2 s. A Body of three holders that has not swapped by then may have no majority
until that host is back, and then the one after may be away. So the tail, up to 31 s here, was waiting and not work. Neither
back-offs nor the 10 s wait mattered, since the owner's removal ends that wait.

| Change | Why | Effect |
|---|---|---|
| The heir votes before it has the state (`c079f49`) | An empty seat can vote, and one that is gone for good cannot. The swap needs only the surviving holders | The swap begins at 2.2 to 2.8 s |
| Programs load when needed, and the rest at leisure | Loading was 75% of a restarted host's CPU in its first 6 s | With the above, side by side with the old build: p99 of a replacement 17 s to 9, worst 30 s to 14, and 31% fewer refusals for lack of a majority |
| Joins do not queue for each other's syncs | With the disk busy, the last of 109 joins took 9 s | None on a quiet disk. The busy disk was not tried again |
| An election does not restart the 10 s | Each new leader counted afresh | Not measured |

The heir displaces only a seat that was retired or removed. A holder that is merely silent may return with all its data, which
is worth more than an empty seat.

At first the swap did not even wait for the heir to write its seat, and the figures above are from then. The simulator found
the fault in that: an heir whose disk is stalled is shown as a holder, loses the seat when it is killed, and the next loss stops
a Body that claimed to survive one. The swap now waits for the heir's greeting to show the seat, which costs one sync and one
round trip, and still not for the copy. The story `stalled-heir` failed 90 of 101 seeds before, and none of 401 after.

A later run, with a storm on the same disk and before joins were concurrent, still had a replacement of 30 s. No schedule of
work helps a Body that has no majority.

With everything, six minutes of 450 Bodies on 10 cores, half busy, passed. Its 760 replacements took 1.1 s at the median and 4.9 s
at worst. No run here left a Body stuck.

## The mass return

    bodylab fleet --bodies 84 --full 84 --hit 66 --processes 7 --tick 100ms --threads 4     # on 10 cores

Counting each Body's time on its worker showed two causes. Compiling was not among them.

**Draining.** Backlogs, replays and copies add only about a fifth to the CPU for an input, but they land on the few hosts that
store and lead. There a turn took 100 to 200 ms, in rotation with the undisturbed Bodies, whose values need several turns each.

| Design | Run | p99 of untouched Bodies on the return |
|---|---|---|
| Rotation, with one long turn in a round (`9387e5e`). On a starved host every turn is long | 48 Bodies, 12 processes; two seeds | 1.6 s; 1.2 s |
| Least served first, weighted 64 : 8 : 1 for recovering, undisturbed and catching up | The same | 0.7 s; 0.9 s |
| The same, as the base for the next two | 48 Bodies, with a compiler on some of the cores | 2.2 s |
| Also a copy in place of a long replay, and a quarter of the bytes in a turn | 48 Bodies | 1.2 s |
| Also a rest of three times each long turn (`511589c`) | 48 Bodies | 0.6 s |
| No order and no rests | 84 Bodies, 7 processes | 4.7 s |
| As `511589c` | The same | 2.9 s |
| Rests of ten times | The same | 3.1 s |
| Rests of three times, and no long turn straight after another (`c7651de`) | The same | **1.6 s** |

The last row has a price. The slowest Body to resume after having no majority took 6.4 s, against 3.8 s without that rule and
8.5 s with no order at all. With 72 Bodies on 18 processes, about 80% busy, `511589c` gave 0.30 s against 0.39 s with no order.

The budget is in the worker, and in time, because that covers sending, receiving and draining with one rule, and a peer that is
served late acknowledges late. Turns are timed by the clock, so rests grow when other processes starve this one. A Body is classed
by when its peers came and went, which is crude, but one that asks for little is served promptly in any class.

**Checkpoints.** With only 16 of 84 Bodies hit, the return still gave 1.7 s, and no ordering helped. The delay began 3 s after the
return and fell on every Body: all had started together, so all reached their first checkpoint 22 s later. A replica now takes
its first at a random part of the way (`d480bc9`). The p99 fell to 0.28 s, against 0.21 s in the calm.

## Busy is not broken

- A write counted as stalled until the loop heard that it was done, so a host 2 s behind would resign and withdraw its storage.
  The disk's own goroutine now marks it.
- The watchdog counts each event as progress, and gives a loop 2.5 s more if its own checks come late. The false alarm was not
  reproduced here.

## What is left

- With four Bodies in five hit and no CPU to spare, the return still misses its target of twice the calm. A turn cannot be
  interrupted, and some take 200 ms.
- For the same reason a flood still raises its neighbours' p99: 156 ms against 21 ms for the others, where an older build gave 213 against 38.
  Moving such a Body to a worker of its own was not tried.
- At 80 quiet Bodies a core, one churn run had 5 of 1,252 recoveries take 5.2 to 5.9 s. The one that was traced waited on a
  new leader that was busy all the time. The planner does not know how busy a host is, nor whether it has loaded the program.
- Three times as many workers as threads made no difference.

## A host that restarts with sixty busy Bodies

Under churn, the slow recoveries that were traced all needed a holder that had only just come back. Figures are from [slices on four VMs](fleet.md#slices), one run each, and VMs differ.

| Found | Done | Before | After |
|---|---|---|---|
| Opening the store read some 100 segments in turn, none of them cached | Eight at a time | The first member began up to 2.0 s after the start | Up to 0.7 s |
| Members replayed their logs on the loop, so those that had begun waited 0.5 to 1 s at each step of an election | First one at a time for each worker (`a3e58cd`), which gained a tenth. Then off the loop, and first for a Body whose client is waiting | Resuming with a majority: p50 3.3 s at 85 Bodies a VM | 2.2 s at 62; not measured alone |
| The log's queue was first come, first served. Catching up filled it with commits of 4 MiB and 200 to 400 ms, and a vote waited up to 2 s, which counts as a stalled disk | A Body with under 128 KiB queued passes the others, which then get 512 KiB of a commit | Undisturbed inputs unserved 1.1%; slowest recovery 5.5 s | 0.34%; 3.1 s, on quieter VMs and with the next row |
| A holder that was catching up yielded its turns even when no commit could do without it | It then counts as recovering | | Not measured alone |

Skipping the replay after a mere crash was dropped unbuilt: Raft would apply the same entries in the first turn, on the loop.
