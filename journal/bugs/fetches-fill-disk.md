# Fetches filled a returned holder's disk

**Found by** a reviewer (a model) in the simulator, and on real hosts by an independent tester (a model).

**How it showed.**

- Eight Bodies with 40 MB each returned to a shared host with 250 MiB. Their fetches left 3 MiB, and an idle ninth Body refused all values.
- Another program left a fetching holder 100 MiB, and the leader died. The fetch went down to 5 MiB, and the two holders that ran had no leader.

**Cause.** Each replica checked the free bytes once and alone, as it took a [thin copy](../segments.md). Its fetch then wrote into the headroom.

**Fix.** A host adds up what its replicas have yet to fetch. One takes a thin copy only if all of that fits beside the headroom, and otherwise a whole one, which is given up before it takes their room.
On a disk that is into its headroom, a fetch waits unless all can end with half of that left. `status` then calls the disk nearly full.

In two runs of the eight Bodies, every fetch ended, the disk kept 61 and 66 MiB, and the ninth Body served. The eight, whose backlogs do not fit there together, saved nothing until their third holder was back.

**What failed.** At first a thin copy was taken if it left half of the headroom, as a whole one must. Five of the eight then took one, and all five stopped short of their end.
With the whole headroom, four took one and stopped too, while the whole copies of the others went on into the room that was promised.

**Tests.** `TestAFetchThatCannotEndLeavesTheHeadroomAndWaitsForRoom` failed before. So did `TestAWholeCopyLeavesTheRoomThatOtherReplicasArePromised`. `TestReplicasOfOneDiskDoNotCountOnTheSameRoom` covers the sum.

## Still open

The holder now keeps its store, and goes on as soon as it has room. But if it has the longest log when the leader is lost, nobody leads until then: it may not, and it cannot vote for a shorter log.
The other holder would have to take its log and state without a leader, as one does from a blind holder. `TestAHolderWithNoRoomForItsBacklogLetsAnotherLead` is marked to fail.
