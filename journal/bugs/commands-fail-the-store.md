# A guest Body's commands made a shared host's store fail

**Found by** a model that compared the store's assumptions with what Linux does.

**How it showed.** A later Body ran `true` some thousands of times while the first Body saved about 1,000 values a second. The store failed three or four times with "operation canceled",
for all Bodies of the host. Sends were refused, and actions were left in doubt.

**Cause.** Linux cancels the io_uring requests of a thread that ends. Each confined command is started from a thread that is then ended, and the loop may have begun a write of the log on that thread.
The store took every failed write for a failed disk.

**Fix.** A write that was cancelled or interrupted is submitted again. It puts the same bytes in the same place, and nothing has been acknowledged yet.

**What lost,** on paper. Pinning the loop to one thread would also do, but Go then needs a switch of threads each time that the loop wakes.

**Cost.** None for a write that succeeds.

**Test.** `TestAppendsOutlastTheThreadsThatBeganThem`, which failed before within a second.
