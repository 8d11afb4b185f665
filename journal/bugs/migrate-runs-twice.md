# A `migrate` ran again after `bodyline fmt`

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** `state/10` had made 21.5 of 215. After `fmt` and a widening, the state was 2.15.

**Cause.** A new `migrate` was told from an old one by its text, spaces included.

**Fix.** They are compared by tokens, without comments, commas and line ends.

**Test.** `TestAMigrateThatIsLaidOutAnewDoesNotRunAgain`, which failed before.
