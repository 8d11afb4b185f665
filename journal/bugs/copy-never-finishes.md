# A holder never caught up on links that the load kept full

**Found by** the simulator, in `narrow-large-state`, and left open at first.

**How it showed.** A new or returning holder stayed a megabyte behind for minutes, so the Body survived a loss fewer, and swaps and removals never ended.

**Cause.** A copy and a replay yield to the load, and the load took all that the leader's link carried. The holder read the log about as fast as it grew.
Not yielding would not help: it already had its share of the link, which is what the others needed to keep up.

**Fix.** The load yields too (`limits/chase.go`). If a replica that holds, or would, takes less than one and a half times what the log grows by, and commits are queueing, the log is held to half its pace.
That is halved up to three more times while the replica does not gain. Then it counts as slow by itself, and is left alone for 30 s. Small values still pass.

| Runs that never settled | Before | One halving | Up to four |
|---|---|---|---|
| `narrow-large-state` | 7 of 1,200 | 2 of 1,200 | 1 of 2,000 |
| `catch-up-under-load` | 20 of 201 | | 0 of 401 |

**Cost.** A saturated Body takes values more slowly while a holder catches up.

**Later.** Three more runs of 1,000 were traced. One was [a bug of its own](probe-repeats-fill-link.md). In another the replica took just what the log grew by, behind a queue too steady to show as strain:
one that takes three quarters of that now gets the first halving regardless. In the third, slowing the log did not help, and the replica was left alone.

**Left.** That case, until the load eases. And a tenth of the runs of `narrow-large-state` still miss the 5 s, as before: 125 of 1,200 failed, and now 191 of 2,000.
In the dozen that were read, most were working off older values, in batches that each need about a second of the link.

Two more attempts were not kept. Of 150 seeds, 10 were late before; 14 with connections that hold half as much; and 11 with a first window of 16 KiB and steps from 8 KiB, which also saved 11% fewer values.

**Test.** The story `catch-up-under-load`. `TestKnownMisses` shows the late recoveries, and `TestAHolderCatchesUpOnALinkThatTheLoadKeepsFull` is marked for the holder that stays behind.
Narrower links alone seldom force that: of 60 seeds of that story each, at 1.5, 1 and 0.6 Mbit/s, none, one and one still lacked a third fit holder after a minute.
The marked test has 0.25 Mbit/s and 50 more values a second. In 25 of 50 seeds the holder was still behind after two minutes, and in all it caught up once the link was free.
