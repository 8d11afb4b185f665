# A stopped rollout went on when run again

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A stopped rollout went on when run again.

**Cause.** A silent Body could not say that it had the program.

**Fix.** Each wave is noted before it is sent.

**Cost.** None known.

**Test.** `TestARolloutStaysStoppedForABodyThatFellSilent`.
