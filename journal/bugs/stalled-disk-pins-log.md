# A follower's stalled disk kept the leader from trimming its log

**Found by** an independent tester (a model), on disks.

**How it showed.** With one follower's disk stalled, 430 MiB passed through a Body that stores under 1 MiB. The leader's folder grew to 780 MiB.

**Cause.** The follower still answered heartbeats, so the leader began a copy, which never finished. A copy kept all the log since its image, and only a broken connection ended it.

**Fix.** A copy ends once that log is larger than twice the state plus 32 MiB. The next starts from a new image, and sends only what differs from what has arrived.

**What lost.** A time limit: in ten seconds a flood writes a gigabyte, and a slow link needs longer than that.

**Cost.** A slow copy under a flood starts again, at the price of a checkpoint and a comparison.

**Test.** `TestACopyThatIsNeverAnsweredLetsTheLogGo`.
