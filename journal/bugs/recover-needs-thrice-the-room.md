# `recover --yes` needed room for three more copies of the Body (it still needs one)

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A Body of 86 MiB on a disk of 300 MiB, with `health` passing, could not be recovered in place. Nothing was lost.

**Cause.** It replayed the log into a scratch copy, wrote a backup, founded the new Body, and only then dropped the old one.

**Fix.** Up to 64 MiB of log is replayed in memory, over the stored state (`replica/patched.go`); only a longer one takes the scratch copy.
The backup is left out, with a message, unless there is room for two and a half copies.

**What is left.** A Body may fill four fifths of its disk, and then there is no room for one copy. `recover` refuses, and says to copy the folder to a larger disk.
Only changing the identity in place would do, which would give up the old data before the new is whole.

**Cost.** The state is read once more, to measure it.

**Test.** `TestASurvivorRecoversWithRoomForTwoMoreCopies`, which failed before. `TestASurvivorRecoversWithoutRoomForAnotherCopy` is an expected failure.
