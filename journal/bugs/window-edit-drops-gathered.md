# An edited `window` dropped what it had gathered, or passed its `count`

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A window held 1 to 7. After a deploy added `sliding = true`, they were never emitted unless another value came in time. After one lowered `count` to 3, the next value gave a list of 8.

**Cause.** A sliding window took all that it held for emitted, and a list took all that was held.

**Fix.** A window marks a queue that it has yet to emit. A sliding one emits such a queue before it lets any of it go. Lists are cut at `count`, and a shorter rest waits for more values or the deadline.

**What lost.** To ask at the deploy, which could only offer to discard the values.

**Cost.** One byte for each key. A queue from before the upgrade has no mark until its next value. One call emits at most 10,000 lists, and the rest go with the next, unless a value makes the window slide past them first.

**Test.** `TestAnEditedWindowEmitsWhatItHasGatheredWithinItsCount`, which fails without the fix.
