# A timer between two outages hides the values behind it

**Found by** [the simulator's test of order](../one-test.md), in seed 805205 on `183578d3`.

**How it shows.** A door reaches a panel directly, and through a block with timers. Every host restarts, and that block works off a backlog, in which a timer goes just before two values.
Every host restarts again before the panel has taken those. It then gets both direct values first, and only then the other path's.

**Cause.** [The values go by the epoch that first noted them](outages-reorder-paths.md), but the timer's origin went by the one between the outages. The second outage can move that up to 0.6 s further.
It then seems later than the values behind it on its connection, and a meeting looks only at the first there.

**A first fix** let a timer that was saved before the first outage keep that epoch in its origin. That left the timers which a backlog sets between the outages.
It also made the mirror image. A timer from before the first outage that fired after it stayed where it was, while the values just before it moved past it. Its connection's origins then went back, and its own paths swapped.
A step of the time did both, with a single outage, and a step back could leave such a timer in the future.

## The fix

From version 6 the plan after an outage records the last time that was noted before it (`Retiming.Last`). Two rules follow from that.

1. **A new origin goes by the epoch in which its time was the present** (`Origin.Dated`), whenever its timer was set. An origin's epoch then follows from its time, so neighbours move together.
2. **An outage moves all earlier times alike** (`Outage.Later`). Its margin counts for the times from before earlier outages too, and no outage counts for less than a later one. So timers that have yet to fire keep their places as well.

Either rule alone passes the first case. The first alone lets a second outage move a timer that has fired past one that has not, which is likely for timers that are due together. The second alone does nothing for steps.
The test of order also showed, in seed 3009091, that a step back between two outages let older times pass newer ones. The second rule covers that.

That still let a step back shorten an outage until the timers that had been due in it lay before the values from before it (seed 3042832). We had wrongly argued that the first rule covers every correction.
Such origins now stop at the outage's start, and keep their order among themselves by their `Seq`. `TestValuesAndFiredTimersKeepTheirOrderThroughOutagesAndSteps` and a test of the runner failed before.

| Other option (argued, not built) | Why not |
|---|---|
| Record where the outage *ended*, and keep the first fix | It leaves the mirror image, and a step back moves the timers that were due in the outage past later values. |
| A timer goes by the epoch of its component's last call | It needs no new record, but a join behind it can still put it after a value of another epoch. |
| Move only the timers that are due soon after the second outage | Two timers that one value sets, before and after that outage, would no longer be due together. |

**Cost.** A wait is up to 0.6 s late for each restart of all hosts that it spans, where it was that much in all. Only 16 outages are kept, which bounds the sum at about 10 s.

## What no system can keep

Two timers, A and then X, are set before a power cut, and the boards start with a wrong date. A value arrives, then A fires, and joins act on that order. The date is now set, and shows that X was due before the value was sent.
So the value is before A, A is before X, and X is before the value. One of those must give way, and it cannot be the first, which has had effects.
Here X goes before both, if they still wait. That is also so if no value has arrived, since A's place is fixed as it fires. The first fix kept A before X, and broke the order of A's own paths instead.

**Tests.** Three tests in `runner/outages_timer_test.go` each try a second outage, a step and a step back. Five of those nine cases failed before.
`TestATimerThatHasYetToFireKeepsItsPlaceThroughASecondOutage` guards the second rule, as do two random tests in `view/outage_test.go`.
