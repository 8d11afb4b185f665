# In a full Body, a timer with a second source passes its cancel (open)

**Found by** an independent tester (a model), who tried to break [the fix for one source](timer-passes-its-cancel.md).

**How it shows.** 100 values were saved together, and a `map` that enlarged them was paused for an unread output. A `debounce` behind it also read an idle input. It gave `23 100` in place of `100`, with nothing in `errors`.

**Cause.** `holdTimers` lets a block's timers go on if it has other sources to serve and leads to no comparison, as [the rules of order](../../docs/order.md#while-a-component-does-not-run) say. In a full Body those other sources are refused too, so nothing is gained.

**What a fix needs.** The timers would have to wait while every other source is refused, and the judge of order would have to know when that is.

**Test.** `TestATimerWithASecondIdleSourceWaitsInALastingPause` is marked as expected to fail.
