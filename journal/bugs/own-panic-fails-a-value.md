# A bug in Bodyline would have been charged to the user's value

**Found by** a review of the code (by a model). No such panic is known; the test makes one with a kind that calls itself standard.

**How it showed.** Any panic in a call sent its value to `errors` for good. That included a bad index in a built-in kind, or a cached state that could not be read, though a fresh runner would have processed the value.

**Cause.** One `recover` served both the user's kinds and Bodyline's own.

**Fix.** A panic in a standard kind ends the runner, which leaves no cached state behind. The host logs it, and the value is taken again from the log under a new plan.
A member does that once for each program. Later panics fail their values as before, since a bug that comes on every try must not stop the Body. To end the runner every time lost for that reason, on paper.

**Cost.** One plan.

**Tests.** `TestAStandardKindThatPanicsFailsAValueOnlyIfItDoesSoAgain` failed before. The runner's rig now fails any test of a compiled program in which a standard kind panics.
