# A gate judged a delayed value by one that was saved after it was due

**Found by** an independent tester (a model), on the core.

**How it showed.** Values entered a `delay` less than a millisecond apart. A gate behind it judged some of them by a `by` that was saved up to a millisecond after their wait had ended.

**Cause.** A timer that another sets has its place at least a millisecond later, so that a component which ticks quickly catches up with the present. A `delay` sets each value's timer from the one before.

**Fix.** A `delay` is exempt, since its timers end with its queue.

**Cost.** None is known.

**Test.** `TestADelayedValueKeepsItsPlaceRightBehindAnother` failed before.
