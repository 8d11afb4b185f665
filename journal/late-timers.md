# Late timers, absences and expiry in a case

## The problem

A timer that fires late sees the present, and a wait that it starts runs its full length. [No design can avoid that](bugs/timers-swap-when-due-together.md) without cutting a wait short or holding up a live command.
It was still a wrong answer, since the manual promises the results of `bodyline test`, and a case could not say that a block had been away. Nor could a case show that an action expires.

## What was built

`away "NAME" { for = "5m" }` leaves one block without a host. The case keeps what must wait, by the rules of `core/stall`, and on the block's return takes it turn by turn, each value with its own time.
Values in a case now have [births](births.md), through the same `record.Birth` and the same kinds as on a host, so `expiry` and a history's dates follow.

| Option | Why not (argued, not built) |
|---|---|
| Run the real runner and ledger in a case | It would play every shape, but a case could no longer serve as the independent reference for the runner. |
| A late timer always sees the present | A component's time never goes back, so its whole backlog would see the present, and a door that was open for ten minutes would give no warning. |
| A late timer always sees its due time | A valve that opens eight hours late would be shut at once. |

A case refuses an absence whose outcome it cannot tell: behind a twin, a block that always sees the present, or a join of several sources whose paths also meet. The last is [the author's choice](join-choice.md).

## The check

`TestACaseWithAnAbsenceGivesWhatABodyDoes` draws programs of up to five joins, gates, folds and waits, takes one block's host away for up to 12 s, and compares every output, and the number of expired actions, with a case's.
It found a fault at each stage.

| Differed | Cause | In |
|---|---|---|
| 21 of 2,885 | A timer that goes just before a value shares that value's place. And a value that a timer has made counts as a later one, if it has had to wait. | The case |
| 1 of 9,617 | The first of those also holds before the block is back. | The case |
| 3 of 2,897 | A timer that went before a late value took that value's earlier time as its birth, so a fresh alarm could expire. The old ages did the same. | The runner |
| 2 of 9,680 | A value waited for a stuck one that could only come behind it. | The case |

After those fixes, none of 11,631 differed, with 10,877 expired actions among them. A further 369 absences were refused.
Three runners that were broken on purpose each failed within 300 programs: 32 times if a late timer always saw the present, once if it always saw its due time, and twice if timers kept no lateness.

## The same on any host

That check ran all blocks on one host. With one to three hosts, 4 of 2,897 programs differed. A late timer sees its due time if a later value has been saved, and each runner judged that by what it had been fed.
So the value that one late timer made counted as a later one for a timer on another host, and not for one on the same.

| Option | Result |
|---|---|
| Count only values that have entered | Argued. The backlog of an `interval` or a `delay` would see the present. |
| Count those of earlier plans too | Argued. It misses a block that was only paused. |
| A late timer sees the time of the next thing on its way | Argued. A filter may or may not have dropped that thing yet, so it is a race. |
| The judge notes the latest value that is saved for a block without a host | Argued. Pauses are not in the log, and values that wait at a gate would not count. |
| **The leader fixes the answer once, as the block comes back** | Chosen. None of those 2,897 programs differs. |

With each start, and each end of a pause, the leader sends every runner a `briefing.Return`: that moment, and the time of the latest value that had entered or was waiting on any connection.
A timer that was due by then is judged by that alone. It costs one read for each stream that has a backlog, and stores nothing. It needs version 6.

At first that included a timer which a later value had set for a time before the return, and one seed of the runner's random test failed.

A timer that falls due later is late only if its host is slow. It is still judged by what that host has been fed, since no moment of return exists.
A second plan in the middle of catching up is a new return, at which the values that late timers have made so far are waiting, and count.

`TestALateTimerSeesTheSameTimeOnAnyHost` failed before, and the random check now uses one to three hosts.
