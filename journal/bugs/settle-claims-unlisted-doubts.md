# `settle` said that it had retried values that it had not

**Found by** an independent tester (a model), on limits.

**How it showed.** A release put 12,000 actions in doubt. `settle h 1-12000 retry` succeeded, but about 1,900 of them were not retried, and came back as doubts.

**Cause.** Only about 10,000 doubts are listed at once, and the rest wait in the outbox. A range with waiting values was refused for `done` and `drop`, but not for `retry`.

**Fix.** The leader refuses that too, and names the first value that waits. The check is not in the judge, whose released verdicts must stay, so it also serves version 4.

**Cost.** So many doubts take several commands.

**Test.** `TestARangeThatHasWaitingValuesIsNotRetried` failed before.
