# A follower that had just caught up never heard of the last commit

**Found by** one failure of `TestThreeHoldersShrinkOnlyToOneWithASoundLog` under load, in which `remove` waited 30 s and then went through with the next entry. No release had this bug.

**Cause.** Appends [tell of commits in batches](../wake-ups.md), by lowering the number that Raft has put in them. Raft takes its own number for told, and sends another only when the commit moves on.
It always does if the append has new entries. One that catches a follower up has none, so in a quiet Body that follower applied its last entries only when the next one came.

**Fix.** Only an append with uncommitted entries has its commit put off.

**Test.** `TestAnAppendOfCommittedEntriesTellsTheirCommit`, which failed before. The test that found it failed in 26 of 274 runs under the race detector, and in none of 320 with the fix.
