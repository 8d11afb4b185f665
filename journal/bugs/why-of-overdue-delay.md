# `why` said that an overdue `delay`'s time had not come

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it showed.** A `delay`'s host was away, and its timer 4 s past. `why` said so, and also that "their time has not come".

**Cause.** The reason went by the kind alone.

**Fix.** Once the timer is a second past, `why` says how long ago the first value was due.

**Cost.** None.

**Test.** `TestWhySaysThatADelayIsOverdue`, which fails without the fix.
