# A pipe joined one writer's half line to the next one's first

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** `42` and `425` were saved as 42425.

**Cause.** The pipe was opened for writing too, so that it would never end, and so no writer's end was seen.

**Fix.** It is opened for reading only. At an end the half line becomes a failed reading, and the reader waits for the next writer.

**Cost.** None. A writer that opens the pipe before the last one's end has been read cannot be told from it.

**Test.** `TestAWritersHalfLineIsNotJoinedToTheNext`, which failed before.
