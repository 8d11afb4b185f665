# One call's many small keys travelled whole

**Found by** the developers (models), who listed it in [the entry on blobs](../blobs.md).

**How it showed.** Closing a full window made a step of several megabytes, which holds up plans on a thin link.

**Cause.** Only values become blobs, since every replica needs the keys to apply the step. A window deletes a key for each of its values, and each repeats the window's own key.

**Fix.** As a large step is packed, each key is written as what it does not share with the start and the end of the one before. That is an optional field of the record.
Deleting a range was ruled out: a window's keys are not next to each other on disk.

**What is left.** A Go kind that stores megabytes of unlike data under small keys in one call still sends those in the log. So do a large outline, and large values that format 1 saved.

**Tests.** `TestClosingAFullWindowMakesASmallRecord`, whose record was over 2 MiB before and must now be within 320 KiB, and `TestFoldedKeysComeBackAsTheyWere`. `TestManyUnlikeKeysTravelAsABlob` is marked as expected to fail.
