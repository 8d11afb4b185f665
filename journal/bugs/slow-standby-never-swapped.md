# A member with a slow disk never counted as caught up

**Found by** an independent tester (a model), on membership.

**How it showed.** With syncs of 120 ms and values flowing, a standby never replaced a dead holder, a Body of one never grew to three, and `remove` never ended. The next loss stopped the Body.

**Cause.** A standby had to hold a mark in the log, which moved at every review, and one that was behind brought a review every 100 ms. So one that steadily trailed by more never reached it.

**Fix.** The mark is where the log ended at least a second and two round trips ago; see [who is fit](../holders.md#who-is-fit).

**Cost.** A leader wakes twice more after the last value, to move the mark.

**Test.** The story `slow-standby` failed 6 of 20 seeds before, and none of 100 after. It failed only 1 of 20 until it restarted the standby: one that was once rated as caught up was reviewed each second, and so stayed.
