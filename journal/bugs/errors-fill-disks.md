# Failing values filled every holder's disk

**Found by** an independent tester (a model), on disks.

**How it showed.** Texts that a `parse` could not read were all saved, until two disks had no byte free and the Body had no majority.

**Cause.** The error stream is outside the Body's limit, so that a full Body can still report. Its own bound of 64 MiB ignored the disks.

**Fix.** It holds at most an eighth of the limit in force, which falls as the disks fill. A falling limit stops its growth, and drops nothing by itself. The newest failure always stays.

**Cost.** Under a limit of less than 512 MiB, old failures are dropped sooner. They are counted as `dropped`. A full stream now [pauses what fills it](errors-drops-values.md) instead.

**Test.** `TestFailingValuesDoNotFillADisk`.
