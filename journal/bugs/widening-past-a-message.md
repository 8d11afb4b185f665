# A waiting value that widening takes past 32 MiB is missed

**Open,** for a value that is not yet saved when the deploy is checked.

**Found by** a developer (a model), while fixing [a blocked output](widening-blocks-output.md).

**How it shows.** A list of 450,000 records waits while a deploy adds 80 optional fields to them. A client gets `missed` for it, and a component puts a
failure without the value in `errors`. Nothing is held up.

**Cause.** Values are widened as they are read, and no message carries the result. Reading cannot write the old form to `errors`.

**Fix so far.** The leader refuses such a deploy. It cannot read the backlog for that, so it bounds the growth from the two types and the largest value that
may wait. It goes by the saved ledger, so a value that enters the log within a commit before the deploy escapes, and so does a value in doubt.

**Cost.** Some safe deploys are refused until the values have been read: those that add about 64 bytes to each item of a list with half a megabyte waiting,
or 32 with a value of a megabyte. A dry run does not show it.

**Test.** `TestADeployThatMightWidenAValuePastAMessageIsRefused` has the bound. `TestAWaitingValueThatWidensPastAMessageIsKept` shows what is left, and is
marked as expected to fail.
