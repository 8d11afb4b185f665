# Dead standbys kept five holders from becoming three

**Found by** an independent tester (a model), on membership.

**How it showed.** With two standbys and two holders dead, the Body kept five holders, and the next loss stopped it. With one of each dead, `remove` of the holder never ended.

**Cause.** The set shrank only if fewer than five members offered storage, and a standby counted however long it had been dead.

**Fix.** A member that does not hold counts only while it is in touch, or has been away for under 10 s.

**Cost.** A standby that returns later makes the set grow again, for two more plans.

**Test.** The story `dead-standby` failed 20 of 20 seeds before, and none of 200 after.
