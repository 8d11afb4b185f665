# A write that the kernel would not take ended a sound store

**Found by** a review of the code (by a model).

**How it showed.** In a test whose io_uring refuses calls, the next append failed the store. A kernel that is short of memory can refuse in the same way.

**Cause.** Any error of `io_uring_enter` was taken for the disk's. The refused write also stayed in the queue.

**Fix.** The queue's head shows whether the kernel took the write. If it did not, or answered `EAGAIN` or `ENOMEM`, the write is withdrawn and goes through the cache, as large ones always do.
Deleting the ring was the other option. That would give up [a third of a commit's time](../rounds.md), and the ring can be checked.

**Cost.** Two atomic operations for each commit, which were not timed.

**Test.** `TestAWriteThatTheRingRefusesGoesThroughTheCache`, which failed before.
