# Hosts that met just as their calendars were set aged timers by an earlier outage

**Found by** an independent tester (a model), on the fixes.

**How it showed.** Boards had run 12 h behind, and restarted before the network did. Its return set their calendars and let them elect a leader at once, and a `delay` of an hour ended after 11 s.

**Cause.** [The fix for two cold starts](two-cold-starts-age-timers.md) learned of the time service every 2 s, so the first plan could have the new date without it.

**Fix.** A calendar that has jumped since its member started counts as having been set. A member also looks for the service's mark as it starts.

**What lost.** Holding the first plan back for 2 s only moves the window.

**Cost.** None. A service that starts only after the host leaves no sign that it is awaited, and is part of [the open case](two-cold-starts-age-timers.md).

**Test.** The case "set just before the election" of `TestARunWithoutTheTimeServiceIsNotAgedByTheOutageBeforeIt`, which failed before.
