# A delay with spacing waited a whole spacing after its wait was shortened

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A delay with `spacing = "10m"` had never emitted. Its wait went from an hour to nothing, and its first value did not leave.

**Cause.** The delay's one timer stands either for the oldest value or for the spacing. Nothing said which, so `Follow` assumed that a spacing had just begun.

**Fix.** From language 5, a delay that has both a spacing and a variable wait keeps a key of state while no spacing is under way. Without that key it behaves as before, so earlier state stays safe.

**Cost.** One small write and one delete for each pause in such a delay's output, and one lookup for each value that leaves any delay with a spacing.

**Test.** `TestASpacedDelayFollowsAShorterWaitAndKeepsItsSpacing`, which failed before.
