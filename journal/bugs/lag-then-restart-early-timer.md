# A timer that spanned a restart of all hosts was 0.4 s early

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** A holder slept through a change of leader, and woke as the other two restarted. Later all restarted, and a `delay` of 6 s took 5.82 s, though every calendar was right.

**Cause.** A leader that has the time only from an earlier one [sets it back by 0.4 s](../time.md#a-leader-that-nobody-remembers), and every change of leader loses up to a round trip.
Calendars are followed only from 2 s off, so that lag stayed until a restart of all went by them again, and counted it as time off.

**Fix.** Each plan records how far a restart would put the time forward (`Clock.Lag`). The next outage counts for that much less.

| Option | Why not |
|---|---|
| Count every outage as 2 s shorter | Needs no measuring, but every wait across a restart would be 2 s late, and an action would outlive its `expiry` by as much. |
| Start again as far behind as before | The step that comes at 2 s would then age the timers from before the outage. |
| Subtract the setbacks | Misses what other changes of leader lose. |

**Cost.** A wait that began before the setback stays late by it. The protocol is 5, since an earlier holder would ignore the field and age values differently.
A calendar that is put forward by under 2 s [needed a further fix](small-step-early-timer.md).

**Test.** `TestARestartOfAllDoesNotMakeUpForASetback`, which failed before.
