# The upgrade waited for good for a running holder that could not read its data

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One holder's folder had been copied, or its disk was full. `status` said to wait, and `vouch` on a sound host succeeded and changed nothing.

**Cause.** [A vouch excused only holders that were out of reach](vouch-skips-the-comparison.md). This one was in reach, and would never have a state to compare.

**Fix.** Such a holder says so, and a vouch excuses it too. It is still awaited until then, since it may be the one that has come furthest. `status` names the remedy.

**Cost.** None.

**Test.** `TestTheUpgradeCanGoOnWithoutARunningHolderWhoseFolderWasCopied`, which failed before.
