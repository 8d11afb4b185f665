# The lead never left a disk that stalled for under 2 s at a time

**Found by** an independent tester (a model), on a record of requests. An earlier audit had seen the slower form, with a disk of 20 operations a second.

**How it showed.** The leader's disk stalled for 1.5 s and worked for 0.2 s, again and again. The lead stayed through five spells of 15 s, and effects stood still for 8 s. With no quick spells it left after 10 s, and values waited 9 s.

**Cause.** A disk was judged by counting late writes against quick ones, so a few of 1 ms outweighed a stall. Even a clear count had to last 10 s.

**Fix.** Long waits are also [added up by time](../placement.md#a-slow-disk), and 2 s of them cost the lead.

**Cost.** A burst of writes that are each 300 ms behind the followers' now moves the lead, for one plan.

**Test.** The story `stuttering-leader` failed 20 of 20 seeds before, and none of 80 after. `brief-slow-disk` and `all-disks-slow` still keep the lead in place in 80 of 80.

**A disk that is steadily slow** was measured afterwards, once each, on three real processes at 2,000 values a second. With 50 ms added to each of the leader's syncs, the lead left after 10 s and no value waited over 0.6 s.
With 250 ms it left after 3.6 s, and the longest wait was 3.4 s. The audit's limit of 20 operations a second was not repeated.
