# An upgrade filled the disks of a healthy home

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The holders had 85 MiB free. `upgrade` put a binary of 60 MiB on each, and the Body refused every input. The command blamed the binary and went back, but left the files, so the home stayed stopped.

**Cause.** A host refused a binary only if its disk was in trouble already. A binary that had failed stayed until the next offer.

**Fix.** A binary obeys the rule that backups had: it must leave 128 MiB free, and as much again as the host's largest Body stores. A trial that ends without keeping the binary deletes it.

**What failed at first.** `5ed9f59c` judged the room before it had deleted the half-sent binary of an earlier offer, and so refused the next release for good. An independent tester (a model) found that, and `TestAnUntriedBinaryMakesRoomForTheNext` shows it.

**Cost.** A host with less room must be upgraded by hand, or given room. `--retry` sends the binary again.

**Test.** `TestABinaryLeavesTheRoomThatBodiesNeed`, which failed before on both counts.
