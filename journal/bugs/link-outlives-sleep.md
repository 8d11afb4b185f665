# A page link could outlive its 15 minutes across a suspend

**Found by** an independent tester (a model), as a lead from reading.

**How it showed.** It was not seen on a machine. Go's steady clock stands still during a suspend, so a link or a visit would not age.

**Cause.** Both were timed by that clock.

**Fix.** They go by the clock that counts time asleep, as leases do.

**Cost.** None.

**Test.** `TestAPassAgesByTheClockThatCountsSleep`. It fails if either check uses the steady clock. No test suspends a machine.
