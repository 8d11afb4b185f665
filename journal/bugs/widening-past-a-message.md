# A waiting value that widening takes past 32 MiB is missed

**Open.**

**Found by** a developer (a model), while fixing [a blocked output](widening-blocks-output.md).

**How it shows.** A list of 450,000 records waits while a deploy adds 80 optional fields to them. A client gets `missed` for it, and a component puts
a failure without the value in `errors`. Nothing is held up.

**Cause.** Values are widened as they are read, and no message carries the result. Reading cannot write the old form to `errors`.

**What was tried.** Widening in the binary form moved the limit from a million items to 32 MiB. A deploy cannot find such a value without reading the
whole backlog, and a bound from its size alone would refuse deploys that are safe. Neither was built. Reading the output before the deploy avoids it.

**Test.** `TestAWaitingValueThatWidensPastAMessageIsKept`, marked as expected to fail.
