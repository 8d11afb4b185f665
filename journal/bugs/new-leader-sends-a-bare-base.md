# A new leader and its blind holder waited for each other

**Found by** the simulator's story `image-from-before-a-blind-swap`, in 5 of 13 seeds. It came with [sealed positions](../sealed-positions.md), and was in no release.

**How it showed.** A new leader needed the blind holder for its first entry, and that holder was too far behind for the log. The Body stopped for good.

**Cause.** The base waited for its blobs. Those are ordered on a leader stream, and a leader serves none until its first entry is saved.

**Fix.** We first let the base go ahead in that case ("Let a base go if a new leader cannot open without it"). We thought that rare, but a test showed it whenever a holder at home is down as the blind one returns, since the leader has resigned by then. The copy then lacked its large state, just while the home had one disk.
So from version 7, a leader that is not open serves the shelf's items of that one stream, and drops nothing. In a Body of version 6 the base still goes ahead, since a holder of `78350ae1` hangs up on such a leader.

**Cost.** Such a Body saves nothing until the large state and the program have crossed the uplink too.

**Tests.** `TestAHolderThatIsBehindTheLogStaysWholeWhileSavesWaitForIt` and `TestAHolderThatIsBehindTheLogStaysWholeWhileANewLeaderWaitsForIt` both failed with the first fix.
