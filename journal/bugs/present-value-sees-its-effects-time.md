# A present value was judged by the time at which its reader first ran

**Found by** [the simulator's story of edits](../edits-under-test.md), at seeds 126 and 589.

**How it showed.** A deploy added a `filter` that reads `now` between a variable and an effect of a Go kind, whose host slept. When that woke, the filter judged the present value by that hour, so an effect that was added at noon could act as if it were night.
A `delay` with `spacing` did the same. An output in their place saw the time of the deploy.

**Cause.** Each reader works out its own present value, by running the blocks before it in its own first call. These readers see the present, and lent that time to them.

**Fix.** Those blocks see the time of the deploy, unless they see the present themselves (`Primer.TimeOf`).
At first that held only for readers that see the present. Seed 104411 then showed a variable without a host, whose new source was judged by the time of the next deploy. So each deploy's present values now go by its own time, for any reader.

**What we first missed.** Expressions take the time from the call's evaluator, and not from its `Now`, so the first fix changed nothing. And the first test used an `http` block, which does not see the present, and so passed without the fix.

**Test.** `TestAPresentValueIsJudgedByItsDeployThoughItsReaderSeesThePresent` and `TestASlotIsFilledAsOfItsDeployThoughAnotherComesFirst` fail without the fix.
