# Many large messages at once took more memory than a board has

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** A hundred cameras each published 2 MB at the same moment, and took their host to 370 MiB.

**Cause.** A connection read its whole packet before it asked for credit, so only the number of connections bounded what a host held.

**Fix.** A packet of over 64 KiB first takes its size from 16 MiB that the process shares, and otherwise waits in the kernel. The same run then peaked at 173 MiB, with all 100 acknowledged.

**Cost.** Large packets can wait for each other. So that a stalled client cannot stop the rest, one that takes over two seconds to arrive loses its share, and none waits over 20 s.
The bound therefore does not hold for many slow senders at once, or through a longer outage.

**Test.** `TestLargePacketsWaitInTheKernelWhileOthersAreUnsaved`, which failed before.
