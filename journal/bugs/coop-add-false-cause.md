# `coop add` blamed the key for an address that did not answer

**Found by** an independent tester (a model), following the manual.

**How it showed.** For an address without a route it said "no host at … has that key and a Body that admits this operator".

**Cause.** A survey threw away each host's error, and `add` guessed at one.

**Fix.** The survey keeps the errors. `add` speaks of admission only if the host has denied the operator, and otherwise gives the error of the dial. It costs nothing.

**Test.** `TestAddingAHostGivesTheTrueCauseOfAFailure`, which failed before.
