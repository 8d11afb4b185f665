# A replaced file was empty for a moment

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** Another program found it empty in 31 to 78 reads, during 100 values.

**Cause.** It was truncated and then written, as a device's file must be.

**Fix.** A plain file is written beside its place, synced and renamed, with its owner and mode.

**Cost.** One more sync. It is still written in place if it has other names, is offered or mounted by itself, or no file can be made beside it, as in `/sys`.

**Test.** `TestAReplacedFileIsNeverEmptyAndKeepsItsMode`, which failed before.
