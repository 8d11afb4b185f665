# A change never ended if all the new holders were retiring

**Found by** an independent tester (a model), in one of 22 runs of churn.

**How it showed.** While three holders became one, the lead moved to an outgoing holder, and the one that was to stay was removed too. The joint state lasted with all hosts up.

**Cause.** Only a new holder ends a change. An outgoing leader gives way only to a keener holder, and a retiring one was as unwilling as itself.

**Fix.** During a change, a new holder that retires or declines ranks above the outgoing ones.

**Cost.** One more election, in that case alone.

**Test.** `TestARetiringHolderWouldLeadToEndAChangeThatKeepsIt`, which failed before.
