# Correcting a path dropped a large value that waited

**Found by** an independent tester (a model), on [the fix for mixed programs](edit-mixes-programs.md), which brought it to `file`.

**How it showed.** Three values waited for a path that could not be written. After the path was corrected, the one of 1.5 MB went to `errors`. A `request` whose URL was corrected did the same.

**Cause.** A value over 1 MiB is not kept with its order, so the order cannot be made again. Any edit of the destination was then taken to mix two programs.

**Fix.** Such an order carries a fingerprint of the expressions that made it, in the value's place. While they are the same it is what the edited block would make, and is carried out.
This holds for `http`, `request`, `notify`, `file` and `mqtt_out`. The value still goes to `errors`, as the manual now says, if an edit changes both the destination and the expressions.
So it does at an edit of a `command`, since its arguments were checked against the old one.

**What lost.** Keeping every value would double a large order, and one of over 8 MiB would no longer fit.

**Cost.** 32 bytes in such an order. One that waited before the upgrade has no fingerprint.

**Test.** `TestAValueTooLargeToCarryOutlastsAnEditOfItsDestination`, which failed before.
