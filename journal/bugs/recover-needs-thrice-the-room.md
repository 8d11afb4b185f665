# `recover --yes` needs room for three more copies of the Body (open)

**Found by** an independent tester (a model), on the operator's tools.

**How it shows.** A Body of 86 MiB on a disk of 300 MiB, with `health` passing, cannot be recovered in place. Nothing is lost.

**Cause.** It replays the log into a scratch copy, writes a backup, founds the new Body, and only then drops the old one.

**What was done.** A failure now removes the backup, so that a second try has the same room, and names the remedy: copy the folder to a larger disk.
Leaving out the backup would still need two copies, and a Body may fill four fifths of its disk. Only changing the identity in place would do, which would give up the old data before the new is whole.

**Test.** `TestASurvivorRecoversWithRoomForTwoMoreCopies` is an expected failure.
