# A `file` stayed on a full disk though another host had room

**Found by** reading the code, and then shown on three hosts with a small disk each.

**How it showed.** One host's disk filled. `status` called the component stuck, and values waited there while two other hosts had room.

**Cause.** The probe that follows a failed action asked only whether the path may be written.

**Fix.** After a write finds no room, the probe fails [for a while](file-stuck-after-large-line.md), unless the disk has room for that line. So the component moves, and if every disk is full, `status` says so and values wait.

**What lost.** Free space alone is no guide, since some file systems report none and take writes. A trial write would fill the disk again at each probe.

**Cost.** The lines are then split between two hosts, as after any move; a `needs` prevents that. A quota, or a disk without inodes, still shows as stuck and does not move it.

**Test.** `TestAHostWithdrawsAFileWhileItsDiskIsFull`, which failed before.
