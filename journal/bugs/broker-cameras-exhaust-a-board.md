# Many large messages at once took more memory than a board has

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** A hundred cameras each published 2 MB at the same moment, and took their host to 370 MiB.

**Cause.** A connection read its whole packet before it asked for credit, so only the number of connections bounded what a host held.

**A fix that failed.** In commit 2ff9130f, a packet of over 64 KiB first took its size from 16 MiB that the process shared, and otherwise waited in the kernel for up to 20 s. The same run then peaked at 173 MiB.
Another independent tester (a model) found two worse bugs in that, so it was taken back.

- Sixteen slow cameras used up the allowance of an idle host. A doorbell's picture waited, the doorbell connected again, and the two seconds in which its old connection is still read ran out. The picture was lost.
- The cameras of a Body without a leader kept the allowance, so a healthy Body on the same host took 20 s over each large message.

**Fix.** The allowance is back, with four differences. Each Body has its own. It is a sixteenth of the machine's memory, and at least 16 MiB, so a host that has the memory makes nobody wait.
A connection that is being taken over does not wait. And packets of up to 512 KiB have an allowance apart from the larger ones. A packet stops counting once 64 KiB of it have taken two seconds.
The hundred cameras then took the three hosts to 67, 50 and 153 MiB, and the doorbell's picture came.

Charging only for bytes that have come was not built. A hundred half-read packets would use the allowance up, and none could finish.

**Cost.** On a small host, a large picture can wait behind slow cameras. Packets that arrive at under 32 KiB a second, and those of connections that are taken over, are not bounded.

**Tests.** `TestLargePacketsWaitInTheKernelWhileOthersAreUnsaved` failed before. `TestNeitherASmallerPictureNorLastWordsWaitBehindCameras` and `TestCamerasThatStallKeepNoOtherOut` guard the fix.
