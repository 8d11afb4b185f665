# After an outage, `expiry` is ignored behind a second timer (open)

**Found by** an independent tester (a model), on the fixes to clients.

**How it shows.** Values wait in a `delay` through a power cut of 15 s. Straight behind it they expire, but behind a further `debounce`, `delay` or `spacing` they are carried out.

**Cause.** A late timer sees the present, so the next wait counts from then and ends on time. An action [ages from its last timer](expiry-after-timer.md).

**What was tried.** On paper: each timer could save how late the call was that set it. But a valve that a late timer opens would then have its closing expire, a watchdog's alarm could be dropped as old, and `spacing` has one timer for many values. It was not built.

**Test.** `TestAnActionBehindTwoTimersAgesThroughAnOutage` is an expected failure.
