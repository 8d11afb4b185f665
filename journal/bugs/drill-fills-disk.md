# A drill took the room of the home beside it

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A lone holder stored 100 MiB and had 150 MiB free. A restore on that host succeeded, and the home then refused every input.

**Cause.** A restore stopped only when the store had no room at all, but what a Body may store falls with the free space long before that.

**Fix.** On a host that has Bodies, a restore obeys [the rule for backups and binaries](upgrade-fills-disks.md). A stopped host cannot tell its largest Body, so it takes that to be as large as the backup.

**What is left.** A restore into a new folder cannot know of another host on the same disk. No command takes a drill off a host, so the manual practises in a new folder.

**Cost.** A real recovery beside a dead Body needs that room too, or a new folder.

**Test.** `TestADrillLeavesTheRoomThatTheHomeNeeds`, which failed before.
