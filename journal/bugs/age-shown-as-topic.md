# A failed answer showed its age as a `topic`

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it showed.** An answer that a `request` could not read came out of `errors` with `"topic":"since 1799379596788789613 2"`.

**Cause.** The type of answers could not gain a field, so their age travelled in one that they do not use.

**Fix.** It travels in `request`, with the cause, which is opaque already.

**Cost.** An answer that `914c486` saved, and that still waits at the upgrade, ages from when it was saved.

**Test.** `TestAFailedAnswerHasNoTopic`, which fails without the fix. `TestAnAnswerIsAsOldAsTheValueThatAskedForIt` guards the age.
