# After a restart, a pipe's sensor saved the end of a line as a reading

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A writer that buffers in blocks sent only 1013.25. The host restarted between two blocks, and 13.25 was saved.

**Cause.** The old process had read the line's start, and the new one took the pipe's first byte for the start of a line.

**Fix.** The sensor's bookmark notes that a read has once ended in mid-line. From then on, if a writer is there when the pipe is opened, its first line is a failed reading, with its text.

**What lost.** Always doubting that line would cost `echo 1 > pipe` a reading at each restart, since a writer that waits in `open` looks like an old one.
Leaving every half line in the pipe needs Linux's `tee`, and fails when the writer drops a block while nobody reads.

**Cost.** One commit, once. Such a writer's first line may have been whole, and waits for the bookmark.

**A death before the bookmark.** A host could still take the first half line ever, and die before the mark was saved. Saving it before the first read would be the option that lost.
Until its mark is saved, a reader on Linux now looks into the pipe with `tee`, and takes only whole lines. A half stays in the pipe, where the next reader finds it.

That costs five more system calls for each read of a pipe whose lines come whole. The first half line waits for a commit.

**What that fix broke.** Another independent tester (a model) had a writer leave `2`, and the next write `21` during that commit. The reader missed the leaving, and saved 221. It now watches for the last writer to leave while it waits, and then takes the half at once, as a failed reading. That is safe, since no rest can follow.
`TestAWriterThatLeavesHalfALineIsNoticedBeforeTheBookmarkIsSaved` failed before.

**macOS** has no way to look into a pipe, so a host there now refuses a sensor on a pipe or port, and names the remedy: a Linux host, or a `command`. Such sensors had never been run there. `TestAMacRefusesAPipe` plays that system on Linux.

**Tests.** `TestTheEndOfALineThatAnEarlierReaderBeganIsNoReading` and `TestHalfALineIsNoReadingThoughItsFirstReaderDiedAtOnce`, which failed before.
The second used to start from a pipe that already lacked the half, which no reader could mend. It now has a first reader, which dies as it saves the mark.
