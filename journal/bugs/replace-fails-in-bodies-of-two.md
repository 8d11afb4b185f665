# `coop replace` failed for good in a Body of two

**Found by** an independent tester (a model), on real hosts, in 6 of 8 Bodies.

**How it showed.** The new host joined, and the removal of the old one was refused on every run: the Body "would survive no loss". It had survived none before.

**Cause.** With the heir the Body had three members, and took three holders before the removal came.

**Fix.** Before the heir joins, the job notes which Bodies have under three copies, and lets those shrink back, also when it is resumed. A Body that had the heir as its third member beforehand is still refused.

**Cost.** None.

**Test.** `TestAReplacementLeavesAsManyMembersAsItFound`, which failed before.
