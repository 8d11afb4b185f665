# One hung backup stopped all later ones, while `health` passed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A network drive stopped answering during a backup, and the owner moved the schedule to a good folder. No holder tried that folder, and no trouble showed.

**Cause.** A new schedule clears the failures, so the stuck holder was the taker again. It waited for its earlier turn, which was in a system call that no context ends.
The trouble went only by the age of the last good backup, so it could take 25 hours to show.

**Fix.** A turn ends a second after it is cancelled or has stalled, whether or not its calls have returned. A pipe between the Body's image and the drive lets the image go too, so that it pins nothing in the store.
Each abandoned call keeps a thread, so later backups to that place fail, on record, until it returns. A backup that was asked for is a trouble an hour later.

Two smaller faults came from the same tester's reading. A backup that was dated some hours ahead put the next one off, and now makes it due.
A taker that was paused could record its older backup as the last good one. It now looks first whether another has been recorded. `TestAPausedTakerDoesNotRecordItsBackupOverALaterOne` fails without that.

**Cost.** One more round trip to the leader for each backup.

**Tests.** `TestABackupThatHangsHoldsUpNoLaterOne`, `TestABackupThatWasAskedForIsOverdueAnHourLater` and `TestABackupDatedHoursAheadPutsNoOtherOff`, which failed before, and `TestAFolderThatHangsIsLetGoAndNotTriedAgainUntilItAnswers`.
