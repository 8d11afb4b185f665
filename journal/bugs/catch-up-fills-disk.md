# A holder that caught up filled its own disk

**Found by** an independent tester (a model), on disks.

**How it showed.** A holder woke to a backlog that did not fit beside its old state. It wrote to the last byte, its store never opened again, and another Body's only copy was shut in with it.

**Cause.** The leader's limit goes by the holders that are in touch, and nothing that a follower took in looked at its own room. The reserve was given back while the copy still ran, so the copy ate it.

**Fix.** A replica guards its own disk (`replica/room.go`). With under 64 MiB free it takes only 4 MiB of what the others have saved without it. Under 32 MiB it stops a copy, deletes what has come, and declines the next until the Body is smaller, the disk emptier, or [a while has passed](copy-declined-for-good.md). Large values are fetched only if they fit. The reserve is given back only to open the store.

**Cost.** Such a holder stays behind, and counts as unfit, until there is room.

**Test.** `TestACopyThatDoesNotFitHarmsNoOtherBody`, on a small filesystem.

**Still open.** A replica whose disk has room for one copy, but not for two, stays behind. Deleting the old copy first has not been built: if the others were lost meanwhile, `recover` would have nothing to start from.
`TestAReplicaWithRoomForOneCopyCatchesUp` is marked to fail.
