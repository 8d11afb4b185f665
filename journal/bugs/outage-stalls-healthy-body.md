# Bodies that lost their majority stalled a healthy Body's large values

**Found by** an independent tester (a model), on hosts that carry many Bodies.

**How it showed.** Four Bodies lost their majority with values of 500 kB in doubt. A fifth on the same host took none for 28 s.

**Cause.** A large value keeps its turn until its outcome, and three Bodies can hold all of a host's turns.

**Fix.** A turn looks every 200 ms whether its Body has a majority, and if not gives back the host's part and keeps the Body's own. That holds for frames too.
Giving the host's part back as soon as a value is read would have left the memory unbounded whenever a shared disk is slow.

**Cost.** Each Body without a majority can hold two large values beyond the host's room, until their timeout.

**Test.** `TestBodiesWithoutAMajorityLeaveTheTurnsToOthers`, which fails if the turn is kept.
