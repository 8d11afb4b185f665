# A script kept half of a failed timeout, and blamed a value that it had counted

**Found by** an independent tester (a model), on the language.

**How it showed.** With the deadline past when the next value came, a timeout whose `send` failed still reset the state. The totals were 100, 5 in a
batch and 100, 105 singly, and the counted value was in `errors`.

**Cause.** The keyed kinds ran an overdue timeout inside the value's call, and only reported its error. Nothing could undo half a call.

**Fix.** That code is gone. The runner and `bodyline test` both fire a component's overdue timers before its next value, each as a call of its own.
That is so for all its keys, and for custom kinds.

**Test.** `TestAFailedTimeoutIsACallOfItsOwn`, which gave 100, 5 before. `TestAValueDoesNotOvertakeAnOverdueTimer` moved from the kinds to the runner
with the behaviour.
