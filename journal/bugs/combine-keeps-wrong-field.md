# Swapping two sources of a `combine` left their values under the old fields

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** After `{ inside = b, outside = a }` was mended, `outside` held a value that its source had never emitted.

**Cause.** Slots were moved with their sources only if the state's type changed, and a slot with a new source kept what was under its name.

**Fix.** Any slot whose source differs is converted: it takes the value of the slot that had that source, or else is empty until a present value or
the next one fills it.

**Cost.** A field that is rewired to a source without a present value now waits for that source, or uses its `start`.

**Test.** `TestALatestValueFollowsItsSource`, which failed before.
