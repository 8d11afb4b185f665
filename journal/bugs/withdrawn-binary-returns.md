# A withdrawn binary ran again after the next restart

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A host on trial restarted on a wholly full disk, and went back to its old binary. With room again, `upgrade --back` said `unchanged` and exited 0. The next restart ran the new binary.

**Cause.** The end of the trial could not be written, and nothing tried again.

**Fix.** A host that has gone back by itself first deletes the binary. That needs no room, and mostly frees enough for the note. A verdict deletes it only once that is saved.

**What failed at first.** In `5ed9f59c` a verdict too deleted the binary first. An independent tester (a model), on that fix, showed two ways in which a host then fell back to its installed binary, and out of its Body.
If `--back` failed on a full disk, the trial went on, and a later `upgrade` kept a file that was gone. And a kept binary that was signed again as a later release has the same file, which going back deleted.
`TestATrialThatCannotBeEndedKeepsItsBinary` and `TestGoingBackSparesAKeptBinaryThatWasSignedAgain` failed at that commit.

**Cost.** None.

**Test.** `TestATrialThatEndsOnAFullDiskStaysEnded`, which failed before.
