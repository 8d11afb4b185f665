# After a restart, a pipe's sensor saved the end of a line as a reading

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A writer that buffers in blocks sent only 1013.25. The host restarted between two blocks, and 13.25 was saved.

**Cause.** The old process had read the line's start, and the new one took the pipe's first byte for the start of a line.

**Fix.** The sensor's bookmark notes that a read has once ended in mid-line. From then on, if a writer is there when the pipe is opened, its first line is a failed reading, with its text.

**What lost.** Always doubting that line would cost `echo 1 > pipe` a reading at each restart, since a writer that waits in `open` looks like an old one.
Leaving half lines in the pipe needs Linux's `tee`, and fails when the writer drops a block while nobody reads.

**Cost.** One commit, once. Such a writer's first line may have been whole, and waits for the bookmark. A host that dies within a commit of the first part ever is not covered.

**Still open.** `TestHalfALineIsNoReadingThoughItsFirstReaderDiedAtOnce` shows that case, and is marked to fail. Saving the mark before the first read would not do, since the first half line may come at any later read, and a mark that always stands is the option that lost.

**Test.** `TestTheEndOfALineThatAnEarlierReaderBeganIsNoReading`, which failed before.
