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

## No leader without room

The holder then kept its store, but if it had the longest log when the leader was lost, nobody led until it had room: it might not, and it could not vote for a shorter log.

**Fix.** If no holder that could lead can win, it stands itself. It never opens as leader while it lacks segments, but Raft brings the others up to its log, and it resigns once one that can lead has all of that (`Leader.PassesOn`).
No message or record is new. It does so whether or not it has room, which also ends the wait for a slow fetch.

If its log no longer reaches back, it sends its state as it is, with the list of what it lacks. The follower adds all the values that it has had, as it does for any [thin copy](../segments.md#what-the-follower-had). One that cannot, since it lacks some too or has no room, is sent nothing, and is asked again after 2 s.

| Other option (argued, not built) | Why not |
|---|---|
| The other holder fetches the log in pieces, as from a blind holder | It covers only the log. A holder that is short of room cannot keep that, and the pieces have no thin copy. |
| It leads in full, and each read of a lacking value waits | Every reader of a stream would have to learn to wait. |

**Wrong guess.** At first it stood whenever its turn came. On a full link the heir's campaign took over a second, so it won again and again, and resigned each time.

**Evidence.** In the simulator, with 7 s or more of backlog left to fetch, the other holder leads within 5 s; the one seed that we traced took 1.7 s. The tester's case on real hosts now passes.
Few seeds outrun a log, so we ran a build whose thin holders keep none. 500 seeds of `needed-returns` passed, with 64 such terms, 37 copies and 33 refusals, and so did 100 with five holders.
Without the refusal, the checker of copies reported a lost value in 4 of 120 seeds.

**What is left.** If the log is gone, the follower needs [room for a second copy](catch-up-fills-disk.md).

**Tests.** `TestAHolderWithNoRoomForItsBacklogLetsAnotherLead` was marked to fail. Two more in `sim/segments_test.go` have the log gone, and `TestAStateThatLacksSegmentsGoesOnlyToAFollowerThatAddsItsOwn` fails without the refusal.
`TestAHolderWithTheLongestLogPassesItOnBeforeItHasItsSegments` replaces a test that required the returned holder to lead within 5 s, on a link that had become fast. It keeps the 5 s and the slow link.
