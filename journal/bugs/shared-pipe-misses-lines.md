# Of two sensors on one pipe, only one got the lines that waited in it

**Found by** an independent tester (a model), on connectors.

**How it showed.** A writer had left 20 lines in a pipe, and one deploy added two sensors. One got them all and the other none, with no report.

**Cause.** The pipe was emptied as soon as the first sensor listened, and each starts by itself.

**Fix.** For 5 s after a pipe's first listener, its lines are also kept for any that join. That ends when one leaves, so none gets a line twice.

**What lost.** Not reading for a while. It delays every start, and a half line would meanwhile be joined to the next writer's.

**Cost.** A writer that gives over 4 MiB in those 5 s waits for their end. A sensor that is added in them gets lines from just before it.

**Test.** `TestSensorsThatStartTogetherEachGetTheLinesThatWaitInAPipe`, which failed before.
