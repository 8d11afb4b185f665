# A timer between two outages hides the values behind it

**Found by** [the simulator's test of order](../one-test.md), in seed 805205 on `183578d3`.

**How it shows.** A door reaches a panel directly, and through a block with timers. Every host restarts, and that block works off a backlog, in which a timer goes just before two values.
Every host restarts again before the panel has taken those. It then gets both direct values first, and only then the other path's.

**Cause.** [The values go by the epoch that first noted them](outages-reorder-paths.md), but the timer's origin went by the one between the outages. The second outage can move that up to 0.6 s further.
It then seems later than the values behind it on its connection, and a meeting looks only at the first there.

**Fix.** From language 6, a timer that was saved before the first outage keeps that epoch in its origin too. `TestATimerThatFiredBetweenTwoOutagesKeepsItsPlace` failed before.

**Still open.** A timer that the backlog itself sets, between the outages, has no earlier epoch. `TestATimerThatWasSetBetweenTwoOutagesKeepsItsPlace` is marked to fail.
The likeliest fix is that the clock records where each outage ended, so that every timer which was due before that goes by the epoch before it. That has not been built.
