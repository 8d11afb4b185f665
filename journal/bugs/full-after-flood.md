# After a flood, small disks stayed "nearly full" with nothing stored

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** Three holders on disks of 128 MiB took 80 MB that was consumed at once. Half a minute later each still had only 53 to 56 MiB free, of 85, and `health` failed.

**Cause.** Two. Only an entry tells the replicas how much log to keep, so a Body that fell quiet kept all that its slowest holder had lacked a second before the end.
And up to 32 MiB of trimmed segments waited to be recycled until the disk had under 32 MiB free, though it counts as nearly full at 64.

**Fix.** A leader with nothing under way writes an empty entry when 1 MiB or more of log is no longer needed. Below 192 MiB free, no segments are kept for recycling.

**What failed.** The first half alone: the log was trimmed, and its segments became spares.

**Cost.** At most one more entry a second under heavy load. A nearly full disk makes each segment anew.

**Test.** `TestRoomComesBackAfterAFloodThatLeavesLittle`, which failed with the first half alone, and `TestABodyThatFallsQuietLetsItsLogGo`, which fails without that half.
