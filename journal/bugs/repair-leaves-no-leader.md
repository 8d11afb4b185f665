# A crash during the repair of split holders could leave nobody to elect

**Found by** a review of the journal (by a model). It was not shown on real hosts.

**How it showed.** After an upgrade from format 2, [one holder may overrule the others](../accord.md#bodies-that-were-split-already), which keep voting until they are refilled. If it crashed while they had more of the log, they could not lead and it could not win.

**Cause.** A leader sends an entry while its own write of it is still under way.

**Fix.** While an overruled holder still votes, the leader syncs first. No log can then be longer than its own. Letting it fetch the longer log afterwards would have been a second way to copy entries, outside Raft.

**Cost.** During a repair, each commit takes two syncs in a row.

**Test.** `TestALeaderThatRepairsTheOthersKeepsTheLongestLog`, which fails without the wait. It checks the replica alone.
