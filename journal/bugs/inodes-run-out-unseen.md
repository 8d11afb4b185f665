# Inodes ran out unseen

**Found by** an independent tester (a model), from other projects' bug reports.

**How it showed.** Another program's small files took the last inode of a lone holder's disk, and left 583 MiB free. `health` passed until the log needed a file. Then nothing could be read, and `status` said to free some space.

**Cause.** The store measured only free bytes.

**Fix.** While fewer than 4,096 inodes are free, each counts as 256 KiB of room, which is less than the smallest large value. All the rules for a filling disk then apply unchanged: inputs are refused while over 256 inodes remain, and values can still be read. The advice for a full disk names inodes too, since members do not tell each other which of the two is short.

A program that takes the very last inode at once still stops the store, as one that takes the last byte does. It opens again when files are deleted.

**Test.** `TestAHostThatRunsShortOfInodesSaysSoAndKeepsItsValues`.
