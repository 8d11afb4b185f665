# `why` gave reasons that did not hold

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** After one value in all, `why` said that "a newer one came" to a `debounce`, and that the value "equalled the one before" at a `changed` with `first = false`.

**Cause.** Each kind had one reason for all the values that it had not passed. Reading every kind showed the same mistake in three more places.
A `changed` with `by` called unequal values equal. A `sequence` called values restarted or cancelled that had started no run. A `combine` whose state was too large to show said that a source had given no value.

**Fix.** A `debounce` or `sequence` tells what still waits from what it dropped, by its count of timers, and a `debounce` says when it is overdue. A `changed` words its own reason. A `combine` that has emitted is not blamed for state that cannot be shown.

**Cost.** None. The counts outlast an edit of the block, while the reason is that of its present text.

**Tests.** `TestWhyGivesOnlyReasonsThatHold` failed before. `TestWhySaysThatADebounceIsOverdue` guards the fix.
