# A Body that was restored from a sealed copy emitted values twice

**Found by** an independent tester (a model), on real hosts. It came with [sealed positions](../sealed-positions.md), and was in no release.

**How it showed.** A script held each value of 400 KB until the next came, behind an uplink of 600 kbit/s. The restored output had `001 002 003 004 002 006`, and `errors` said only that the state might lack changes.

**Cause.** The restore applied the whole log, and then put back the last form of each large key that had arrived. It kept all that the later steps had emitted and consumed, so the home had never been in that state.
The simulator's check missed it, since it asked only that each page had once been written.

**Fix.** The restore ends at the last position whose program and state are all there, and lists what it leaves out. It now does so [only when its owner prefers that](missing-key-rewinds-the-restore.md).

**Test.** `TestTheSealedCopyRestoresAtEveryMoment` now requires the pages of one beat, and failed with "page 0 is restored as of beat 12 beside the count of beat 15". `TestACopyWithAStateFromBeforeItsLastValuesGivesTheOneThatItsOwnerPrefers` checks the output and the reports on real hosts.

**Another loose check.** The same tester saw that the story of the sealed heirs had come to accept any one file as "keeps its blobs", and leftover files below the size of one value. It now opens the file of each waiting value, and in the end allows no file at all.
Its limit for that runs from when the holders have collected theirs. Counted from the last read, it failed 2 of 400 seeds, in which the leader's next checkpoint was a whole minute away.
