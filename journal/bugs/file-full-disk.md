# A full disk left half a line in a `file`

**Found by** reading the code, and separately by an independent tester (a model), on connectors.

**How it showed.** The disk had room for `21` of `218`. That stayed in the file as a line of its own, and the value was in doubt.

**Cause.** Any write that had begun was taken to be past recall.

**Fix.** A plain file is cut back to where the line began, and the value waits like any that was not done. If something else has appended meanwhile, or it is a pipe or device, the doubt stands.

**Cost.** None. A reader that follows the file may have seen the part.

**Test.** `TestALineThatFillsTheDiskIsTakenBackAndWaits`, which failed before. A limit on the file's size stands in for the disk.
