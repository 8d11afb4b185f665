# A holder that caught up filled its own disk

**Found by** an independent tester (a model), on disks.

**How it showed.** A holder woke to a backlog that did not fit beside its old state. It wrote to the last byte, its store never opened again, and another Body's only copy was shut in with it.

**Cause.** The leader's limit goes by the holders that are in touch, and nothing that a follower took in looked at its own room. The reserve was given back while the copy still ran, so the copy ate it.

**Fix.** A replica guards its own disk (`replica/room.go`). With under 64 MiB free it takes only 4 MiB of what the others have saved without it. Under 32 MiB it stops a copy, deletes what has come, and declines the next until the Body is smaller, the disk emptier, or [a while has passed](copy-declined-for-good.md). Large values are fetched only if they fit. The reserve is given back only to open the store.

**Cost.** Such a holder stays behind, and counts as unfit, until there is room.

**Test.** `TestACopyThatDoesNotFitHarmsNoOtherBody`, on a small filesystem.

## Room for one copy

A replica whose disk had room for one copy, but not for two, stayed behind for good.

**Fix.** If a copy has failed, and would have fitted without the old state, the replica gives up its id and deletes that state. It does so only while it has a leader and the other holders are a majority.
It is then filled like any empty disk. A stale disk that has lost its id already deletes its old state on the same measure.

**What failed.** The first try (`82d92fd1`) only gave up the id, and left the deleting until the next copy had failed too. That copy began before the store had freed the remains of the last, and the replica never caught up.
Probably it measured too little room to think the deletion worth it.

**Cost.** If all other holders are lost during the copy, `recover` has nothing to start from on this host, where it would have had a stale state. Without the fix, the host would never have had a current one.

**Test.** `TestAReplicaWithRoomForOneCopyCatchesUp` fails without the fix. It used to fail as soon as the disk was called full, which it still is for a moment, and it would have passed a replica that never caught up.
It now requires that the member becomes a sound holder.
