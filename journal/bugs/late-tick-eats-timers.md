# A late clock made the backlog behind it see the present

**Found by** an independent tester (a model), on the core.

**How it showed.** A `during` changed while its host slept. The gate that it opened then passed a backlog as if all came at once, and a `held` gave none of three warnings.

**Cause.** A late clock's value has its place at the time that it was due, but carries the present as `now`. It so raised the clock of whatever took it ahead of older values.

**Fix.** Where others wait behind such a value, it is seen no later than the first of them. With nothing behind it, it keeps the present, so a valve that a late schedule opens still gets its whole `delay`.

That missed a `delay` with `spacing`, whose values are not marked as a clock's. So any late value is now treated so, if the one behind it was on time. Two late timers that meet keep the present.

**Tests.** `TestALateClockDoesNotMakeTheBacklogBehindItSeeThePresent` and, for `spacing`, `TestNoKindOfLateTickMakesABacklogSeeThePresent`, which failed before.
