# The zero time plus a duration was a time in 1677

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it showed.** `value + "1h"` of [Go's zero time](go-zero-time.md) gave a date in 1677, with no error. Subtracting a duration failed.

**Cause.** That time is kept as the earliest one, and sums did not know it.

**Fix.** A duration leaves the zero time as it is, in the year 1 and before every other time.

**What lost.** An error would break `state.last + "1h" < now` for a field that is not set yet, which is true in Go and was true here. The exact sum does not fit in a value.

**Cost.** A time and a duration are added by a call, and no longer by one instruction. That was not timed.

**Test.** `TestADurationLeavesTheZeroTimeAsItIs`, which fails without the fix.
