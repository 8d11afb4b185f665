# Values saved between two starts without a date aged by the outage before them

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** After two days off, hosts started in 1970 and saved three values. They were restarted in 1970 again, and then got the date. The
values were 10 s old, yet `keep = "24h"` dropped them and a `delay` of 6 h emitted them.

**Cause.** The one step forward covered both outages, and all of it counted for everything from before the second.

**Fix.** An outage that begins while the time is known to be wrong (unset, or behind what the log had reached) is marked. The jumps that put the time
right then count only for what is older than the first outage. That holds also if the second start has the true date, where there is no step, only a
guess.

**What failed.** Nothing tells how the step divides between the two outages, so the second counts as none: late, never early. A board that restores
the time of its shutdown shows exactly what one shows that was off for a moment, so there no rule is right in both cases. After a run of under ten
minutes, as when the power flickers, the Body takes the safe side (`Outage.Soon`). After a longer one it trusts the calendars, or downtime would
stop counting for every Body whose boards are usually set before it starts. That case is open: `TestALongRunOnStaleCalendarsAgesNothing` shows it.

**Cost.** A timer that is set in a run of under ten minutes is late by the next outage, if that ends with calendars that are behind.

**Test.** `TestOnlyAnOutageAgesWhatCameBeforeIt`, which failed with the old rules put back.
