# A holder that caught up filled its own disk

**Found by** an independent tester (a model), on disks.

**How it showed.** A holder woke to a backlog that did not fit beside its old state. It wrote to the last byte, its store never opened again, and another Body's only copy was shut in with it.

**Cause.** The leader's limit goes by the holders that are in touch, and nothing that a follower took in looked at its own room. The reserve was given back while the copy still ran, so the copy ate it.

**Fix.** A replica guards its own disk (`replica/room.go`). With under 64 MiB free it takes only 4 MiB of what the others have saved without it. Under 32 MiB it stops a copy, deletes what has come, and declines the next until the Body is smaller, the disk emptier, or [a while has passed](copy-declined-for-good.md). Large values are fetched only if they fit. The reserve is given back only to open the store.

**Cost.** Such a holder stays behind, and counts as unfit, until there is room.

**Test.** `TestACopyThatDoesNotFitHarmsNoOtherBody`, on a small filesystem.

**Still open.** A replica whose disk has room for one copy, but not for two, stays behind. `TestAReplicaWithRoomForOneCopyCatchesUp` is marked to fail.

**What failed.** In `82d92fd1`, such a replica gave up its id while the others were a majority, and its successor was to delete the old state. It never caught up, probably because the store had yet to free the last copy's remains.
`cc1c9eca` deleted the state at once, and the replica did catch up. An independent tester (a model) then killed another holder before the refill. The two that were left stayed stopped even with room, since the vote had gone with the copy.
With a lone holder, the only spare copy was gone. That is worse than staying behind, so both commits were undone.

To delete only the values that have been read since would lose none that waits. But it would free no state or history, so the wait would stay for those. It was only argued.
