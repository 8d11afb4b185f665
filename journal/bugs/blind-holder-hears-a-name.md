# The blind holder was told a member's name

**Found by** the simulator's story `farewell-to-the-blind-holder`, in 13 of 100 seeds.

**How it showed.** While no majority could save, the leader sent every member its reason, such as "host2 has a stalled disk". A blind holder is to learn no names.

**Cause.** That item may pass to a blind holder, and its text had come to include names.

**Fix.** A blind holder hears only that no majority can save.

**Test.** `TestTheBlindHolderIsNotToldWhoseDiskHasStalled` failed before.
