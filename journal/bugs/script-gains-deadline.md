# A `script` that was given a `deadline` set no timer for its state

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A script's state had `until`. A deploy added `deadline = state.until`, and the lamp never went off.

**Cause.** Only a change of state set a key's timer.

**Fix.** The deploy lists the script's keys as it does a window's, and the first call works out the deadline of each. One that has passed fires at once.

**Cost.** As for a window, a deploy lists at most 1 MiB of keys and their state. Any further key waits for its next value.

**Test.** `TestAScriptThatIsGivenADeadlineTimesItsState`, which failed before.
