# At a variable or watchdog, a present value went before older values

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** 1, 2 and 3 waited for a variable that had no host. A deploy gave it a second source, which stood at 99. It took 99 first, and so ended at 3. A watchdog missed three silences.

**Cause.** An edited component's `Begin` and its present values were one call. `Begin` must precede any value, so a kind that has one could not let older values go first.

**Fix.** If there are older values, these are two calls. The component begins, takes the older values, and then gets its present ones. Moving `Begin` to the end would have been simpler, but any step marks a component as begun, so a further deploy could have lost the call.

**Cost.** None is known. Nothing new is stored or sent.

**Test.** `TestAPresentValueFollowsOlderValuesAndTimersAtAnyKind`, which failed before.
