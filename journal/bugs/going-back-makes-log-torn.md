# Going back to the release made a sound log count as torn

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** A host was killed, ran `776ca872` again, lost power, and started with the new binary. It took its log for torn, so the Body waited for an absent holder in spite of `trust-reboots`. A lone holder reported a loss that had not happened.

**Cause.** The manifest said that all frames from some number on had [end marks](garbled-header-is-not-torn.md). The release writes none, and was expected to drop that field. But after a kill in the same boot it finds nothing to change in the manifest, and leaves it.

**Fix.** The field is gone. A frame with a mark says so itself, in its first record. The release reads that record as dropping a log that it does not have. Both now [wait for version 5](end-marks-before-version-5.md) all the same.

**Cost.** Each frame has 40 more bytes, which mostly take the place of padding.

**Test.** `TestALogFromBeforeEndMarksIsNotTakenForTorn` used to clear the field by hand, which was the very assumption. It now appends a frame without a mark and leaves the manifest, and fails without the fix.
