# After a move, `mqtt_in` passed nine messages a round trip

**Found by** an independent tester (a model), on the connectors.

**How it showed.** On a member without a replica, 50 ms away, the lag grew by half a second each second.

**Cause.** The look-ahead tries later values and undoes each, so every one of them saw a gap in the packet numbers, and reported it. A report counts
as 64 KiB, so that a call cannot make thousands, and those bytes were also charged as work. Eight tries used up the turn.

**Fix.** Reports no longer count as work until they are written.

**Test.** `TestAHostWithoutAReplicaFetchesKeysAhead` has a component that reports gaps. It took 334 trips for 3,000 values before, which is the nine.
