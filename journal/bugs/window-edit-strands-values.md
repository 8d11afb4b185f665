# A `window` that was given a `for` set no timer for what it held

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** A window with `count = 10` held three values, and was deployed with `for = "2s"` as well. Nothing came until another value did.

**Cause.** Only a new value set a key's timer.

**Fix.** The deploy lists the window's keys in its handover, and the window's first call sets the timers that are missing. The list is made anew by each deploy until that call.

**What failed.** A `Begin` could serve only a window without `key`, since a component cannot list its keys. Setting the timers in the ledger would make its counts depend on
saved state, which verdicts must not.

**Cost.** A deploy lists at most 1 MiB of keys and their counts. Any further key still waits for its next value.

**Test.** `TestAWindowThatIsGivenASpanTimesWhatItHolds`, which failed before.
