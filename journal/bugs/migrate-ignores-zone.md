# `migrate` ignored the program's `zone`

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** `clock(state)` gave 05:15 in a `migrate`, and 21:15 in `next`.

**Cause.** A layout stores the expression's text, which was compiled in UTC.

**Fix.** It also stores the zone's name. Layouts of earlier deploys have none, and stay in UTC, so that all their keys convert alike.

**Test.** `TestMigrateGoesByTheProgramsZone`, which failed before.
