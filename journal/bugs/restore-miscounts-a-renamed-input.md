# A restore miscounted what it left out of a renamed or removed input

**Found by** an independent tester (a model), on real hosts. No release had it.

**How it showed.** A restore ended before a deploy whose program had not arrived, and lacked 5 values. If that deploy had renamed the input, `errors` said 105, under a name that the Body did not have. If it had removed the input, `errors` said nothing.

**Cause.** The counts at the restored position and at the log's end were compared by name.

**Fix.** The first pass takes the counts on both sides of each deploy, and the report follows the renames back to the restored Body's names.

**Test.** `TestARestoreCountsWhatItLeavesOutOfInputsThatWereThenRenamedOrRemoved` failed before.
