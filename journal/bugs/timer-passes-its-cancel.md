# In a full Body, a timer passed the value that would cancel it

**Found by** a review of the known limits (a model), which ran it on a real host. [An earlier fix](timer-ahead-at-a-gate.md#a-timer-passed-its-own-cancel) had left it by choice, and the judge of order allowed it.

**How it showed.** 45 values came within 50 ms. A `map` enlarged them for an output that nobody read, and so was paused. A `debounce` of 2 s behind it gave `25 45`, with nothing in `errors`. With room it gave `45`.

**Cause.** In a pause that the Body could not end by itself, only the timers on the way to a comparison waited for what was stuck. The others went on, to make room or to turn a heater off.

**Fix.** A timer that a value can move or cancel waits, as it does for a block without a host, though at first not if its block [had another source to serve](timer-with-a-second-source-passes.md). A plain `delay`'s still go on. The judge allows no more than that.

**Cost.** A heater's off-timer waits while the values in front of it are paused, and `status` names that wait. A Body that only such timers could empty takes in what they wait for until it has grown by a quarter of its limit, and then stays full until the limit is raised.

**Tests.** `TestNoTimerPassesAValueThatWouldMoveItInALastingPause` and `TestADebounceWaitsForValuesThatAnUnreadOutputHoldsUp` failed before. Four tests of timers that go ahead had used a `sequence` in such a pause, and now use a `delay`. Two of them also run with a `sequence` that has a second source, to keep their checks of keyed timers.

## Through a delay

The first fix left one way. If a `debounce` read both a paused block and a `delay` of that block, the delay's value went ahead of the stuck one, and pushed the timer that the stuck one would have moved.
So a delay's timers now also wait if its values meet another path of their source at or before a block with such timers (`graph.FreeDelays`). The judge works that out by itself, from the stopped component.

To have every delay wait would have removed the notion of a lasting pause. But a Body that is full of delayed values empties only by their timers, and nothing that follows a lone delay can tell that they went ahead.

`TestADelayPushesNoTimerPastAStuckValueInALastingPause` failed before.
