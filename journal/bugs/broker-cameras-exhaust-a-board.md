# Many large messages at once took more memory than a board has

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** A hundred cameras each published 2 MB at the same moment, and took their host to 370 MiB.

**Cause.** A connection read its whole packet before it asked for credit, so only the number of connections bounded what a host held.

**A fix that failed.** In commit 2ff9130f, a packet of over 64 KiB first took its size from 16 MiB that the process shared, and otherwise waited in the kernel for up to 20 s. The same run then peaked at 173 MiB.
Another independent tester (a model) found two worse bugs in that, so it was taken back.

- Sixteen slow cameras used up the allowance of an idle host. A doorbell's picture waited, the doorbell connected again, and the two seconds in which its old connection is still read ran out. The picture was lost.
- The cameras of a Body without a leader kept the allowance, so a healthy Body on the same host took 20 s over each large message.

**Still open.** A next attempt needs an allowance for each Body, charged for bytes that have come, and no wait for a connection that is being taken over.

**Test.** `TestLargePacketsWaitInTheKernelWhileOthersAreUnsaved` is marked to fail.
