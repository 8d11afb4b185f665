# A Go kind's zero time left as a date in 1677

**Found by** an independent tester (a model), on connectors and custom kinds, as a lead.

**How it showed.** An unset `time.Time` reached clients as `1677-09-21T00:12:43.145224192Z`.

**Cause.** The codec keeps it as the earliest time, and nothing else knew that.

**Fix.** JSON and text write that time as Go does, `0001-01-01T00:00:00Z`, and read it back.

**What lost.** Refusing to emit it would fail every value of a kind that has an unset field.

**Cost.** An input now takes that one time. It sorts, and differs from other times, as one in 1677. [No duration moves it](zero-time-plus-duration.md).

**Test.** `TestTheZeroTimeLeavesAsGoWritesIt`, which failed before.
