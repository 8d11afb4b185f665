# One call's many small keys travel whole

**Open.**

**Found by** the developers (models), who listed it in [the entry on blobs](../blobs.md).

**How it shows.** Closing a full window can make a step of several megabytes, which holds up plans on a thin link. So can a large outline, and large
values that format 1 saved.

**Cause.** Only values become blobs. Every replica needs the keys to apply the step.

**What was tried.** Windows under long keys now [pack their values](window-never-empties.md). A write that deletes a range would be a new kind of
record, and was not built.

**Test.** `TestManySmallKeysTravelAsABlob`, marked as expected to fail.
