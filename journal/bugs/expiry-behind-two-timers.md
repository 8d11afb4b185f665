# After an outage, `expiry` was ignored behind a second timer

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** Values waited in a `delay` through a power cut of 15 s. Straight behind it they expired, but behind a further `debounce`, `delay` or `spacing` they were
carried out. So was all of a spaced backlog but its head.

**Cause.** A late timer sees the present, so the next wait counts from then and ends on time. An action [aged from its last timer](expiry-after-timer.md).

**Fix.** `delay`, `debounce` and `rate_limit` save how late a value came, if that is a second or more, and it leaves that much older. Under `spacing`, a late timer
passes its lateness on, but to no value for longer than that has been due. No timer fires at another time than before.

**What lost.** Every timer could carry the lateness of the call that set it. But a `watchdog` or `held` speaks of the present, and its alarm would be dropped as old.
A loop would be late for ever, so its `delay` forgets.

**Cost.** A late value or timer saves one more number. What was saved without it is on time, as before.

**Test.** `TestAnActionBehindTwoTimersAgesThroughAnOutage` and `TestASpacedBacklogAgesThroughAnOutageAndALaterValueDoesNot`, which failed before, and `TestALoopIsLateForOneLapOnly`.
