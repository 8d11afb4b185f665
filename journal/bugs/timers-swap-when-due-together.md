# Timers that are due together can swap (open in one form)

**Found by** the developers (models), by reading, who listed it in [the entry on order](../order.md#what-is-left).

**How it shows.** In two ways.

1. A timer with no later value behind it fires late, and sees the present. A wait that it starts ends that much later, and so can fall behind a timer that `bodyline test` puts after it.
2. Timers of one nanosecond go by their components' positions. A deploy between the first and the second can shift those.

**Why the first stays.** Say that A is due at 10 s and starts a wait B of 10 s, that C is due at 21 s, and that A's host returns at 15 s. B before C means that B fires by 21 s, after 6 s of its 10, or that C
is held until 25 s. The first shuts early a valve that A has only just opened. The second lets any host that is away delay timers that do not depend on it. Both break promises, and the same holds for a lateness of a millisecond.

**Fix for the second.** A deploy [waits, or asks](deploy-joins-backlog.md), if it moves a component with an overdue timer to or past the position of one whose timers may have left values on another path to the same meeting.

**What lost,** on paper. Putting timers that fire after a deploy last swaps them whenever the first one's host slept instead. An order by name would survive deploys, but changes what `bodyline test` gives for programs that exist.

**Tests.** `TestADeployThatShiftsAnOverdueTimerWaitsForIt`, which fails without the fix. `TestAWaitThatALateTimerStartsKeepsItsPlace` is marked as expected to fail.
