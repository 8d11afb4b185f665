# A confined command was killed for memory that it did not take

**Found by** an independent tester (a model), on access and connectors.

**How it showed.** Under a share of 256 MiB, a script with 70 MiB of data was killed once it had three idle children. So was one with about a thousand open files.

**Cause.** The meter added up each process's resident size, although forks share their pages. It also charged every descriptor as a full pipe.

**Fix.** That sum is now only a quick first look. If it passes the share, the meter reads each process's proportional size, and charges a plain file 16 KiB. A process that cannot be examined keeps the higher figure.
The close look is not taken every time, because the kernel must walk the process's pages for it.

**Cost.** While the quick sum is over the share, the host has those pages walked up to 20 times a second. This was not timed.

**Test.** `TestForksAndOpenFilesCountOnlyForWhatTheyTake`, which failed before. It also checks that forks with pages of their own, and many pipes, are still stopped.
