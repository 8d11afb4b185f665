# A present value was judged by the time at which its reader first ran

**Found by** [the simulator's story of edits](../edits-under-test.md), at seeds 126 and 589.

**How it showed.** A deploy added a `filter` that reads `now` between a variable and an effect of a Go kind, whose host slept. When that woke, the filter judged the present value by that hour, so an effect that was added at noon could act as if it were night.
A `delay` with `spacing` did the same. An output in their place saw the time of the deploy.

**Cause.** Each reader works out its own present value, by running the blocks before it in its own first call. These readers see the present, and lent that time to them.

**Fix.** Those blocks see the time of the deploy, unless they see the present themselves (`Primer.Deployed`).

**What we first missed.** Expressions take the time from the call's evaluator, and not from its `Now`, so the first fix changed nothing. And the first test used an `http` block, which does not see the present, and so passed without the fix.

**Test.** `TestAPresentValueIsJudgedByItsDeployThoughItsReaderSeesThePresent` fails without the fix.
