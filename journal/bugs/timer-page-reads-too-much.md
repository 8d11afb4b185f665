# A page of timers could read many more from disk

**Found by** the simulator, in a sweep.

**How it showed.** `many-timers` failed 58 of 600 seeds with a turn that read two or three pages' worth of keys.

**Cause.** The scan for a page did not count the keys that had changed since the checkpoint, and so ran on past them.

**Fix.** They count, unless they are deleted.

**What failed.** Spacing the pages a millisecond apart, on the guess that two fell in one turn, changed nothing.

**Cost.** None.

**Test.** Seeds 8 and 32 of `many-timers`, which failed before. The story now has small checkpoints, since it waits for the timers to be on disk, and with the default size 3% of its seeds never got there.
