# `backup` left a damaged file out of a sealed copy in silence

**Found by** an independent tester (a model), beside [another bug](missing-key-rewinds-the-restore.md).

**How it showed.** One bit of a large value had flipped at the co-op. `backup` wrote 19 KiB in place of 600, and said only that. The owner learnt of it from the restored Body's `errors`.

**Cause.** A sealed copy must be given even if a file is lost, so the reader passed over it, and nothing carried the count back.

**Fix.** The host reads the copy once before it answers, so it knows the count, and sends it in a header. `backup` says how many large values are damaged or unfinished, and still succeeds, since that file may be all there is.
The holder then checks those files, so that a home which lives supplies them again. A mark in the file would have made it unreadable to `78350ae1`.

The holder cannot tell whether the home needs a file, nor miss one that never came. Only `recover` can.

**Test.** `TestABackupOfASealedCopySaysThatItLeavesOutADamagedFile` failed before.
