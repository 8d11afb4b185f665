# A present value was judged by the time at which its effect first ran

**Found by** [the simulator's story of edits](../edits-under-test.md), at seeds 126 and 589.

**How it showed.** A deploy added a `filter` that reads `now` between a variable and an effect, whose host slept. When that woke, the filter judged the present value by that hour, so an effect that was added at noon could act as if it were night. An output in its place saw the time of the deploy.

**Cause.** Each reader works out its own present value, by running the blocks before it in its own first call. An effect sees the present, and lent that time to them.

**Fix.** Those blocks see the time of the deploy, unless they see the present themselves (`Primer.Deployed`).

**What we first missed.** Expressions take the time from the call's evaluator, and not from its `Now`, so the first fix changed nothing.

**Test.** `TestAnEffectsPresentValueIsJudgedByTheTimeOfItsDeploy` failed before.
