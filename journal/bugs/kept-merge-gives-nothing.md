# Present values did not come through a kept `merge`

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** A new gate behind a merge of two variables, both true, stayed shut, and the deploy said nothing.

**Cause.** Nothing tells which of several sources spoke last, so such a component had no present value; and the warning covered only those with state.

**Fix.** Each source's present value is run through it alone. If all give the same, it does not matter which spoke last, and that is given. The deploy
says that none comes otherwise.

**Test.** `TestPresentValuesComeThroughSourcesThatAgree`, which failed before.
