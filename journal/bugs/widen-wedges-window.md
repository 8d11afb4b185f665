# Widening made a window fail on every value

**Found by** an independent tester (a model), on live edits.

**How it showed.** A deploy added an optional field while a window held 290 lists. It never emitted again.

**Cause.** The queue had saved its total weight, which widening does not change. So it closed too late, the list had too many items, and the call was
undone each time.

**Fix.** A window weighs its values as it reads them, emits as many as fit, and keeps the rest. A sliding one keeps the newest that fit, and [reports that](short-window-unreported.md). State that
grows past the limits of a value goes to `errors` in its old type, and a queue passes over an item that is missing, where it used to emit null. A
value that fills a window alone leaves in its own call, so one that no list can hold fails alone.

**Test.** `TestAWindowThatADeployHasWidenedStaysWithinTheLimit`, which failed before, and `TestAValueThatNoListCanHoldDoesNotWedgeAWindow`.
