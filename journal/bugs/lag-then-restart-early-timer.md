# A timer that spans a restart of all hosts can be 0.4 s early (open)

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** A holder slept through a change of leader, and woke as the other two restarted. Later all restarted, and a `delay` of 6 s took 5.82 s, though every calendar was right.

**Cause.** A leader that has the time only from an earlier one [sets it back by 0.4 s](../time.md#a-leader-that-nobody-remembers). Calendars are followed only from 2 s off, so that stays until a restart of all goes by them again.

**What is left to try.** Each plan could record how far the calendars are ahead, for the next outage to leave out. Nothing has been built.

**Test.** `TestARestartOfAllDoesNotMakeUpForASetback`, marked as a known bug.
