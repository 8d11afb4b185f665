# One holder's misplaced blocks became the Body's answer

**Found by** an independent tester (a model), on disks.

**How it showed.** On one holder, the file of the second large value had the contents of the first. Readers got 1, 1, 3, and the wrong value was saved everywhere.

**Cause.** A sealed file was believed on its checksums, which name neither the value nor the piece.

**Fix.** Every load checks the hash. A file that fails loses its seal on disk and is fetched again. A peer whose gathered pieces do not match tells their sources to check their files, or a wrong copy would be served for ever.

**Cost.** A hash at each load from disk, off the loop. It was not measured.

**Test.** `TestAFileWithAnotherBlobsBytesIsNeverBelieved`.
