# A rollout deployed to a Body that had left its selection, and never checked it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An owner changed `channel=beta` to `stable` during a soak. The Body got the program, was in trouble, and the rollout exited 0.

**Cause.** The waves came from the first survey, and the checks from the latest, which no longer selected it.

**Fix.** After each soak, the Bodies that wait are sifted again as at the start. Those that were given the program are watched whatever their labels.

**Cost.** None.

**Test.** `TestARolloutLeavesOutABodyThatIsNoLongerSelected`, which failed before.
