# A withdrawn binary ran again after the next restart

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A host on trial restarted on a wholly full disk, and went back to its old binary. With room again, `upgrade --back` said `unchanged` and exited 0. The next restart ran the new binary.

**Cause.** The end of the trial could not be written, and nothing tried again.

**Fix.** Ending a trial first deletes the binary. That needs no room, and mostly frees enough for the note.

**Cost.** None.

**Test.** `TestATrialThatEndsOnAFullDiskStaysEnded`, which failed before.
