# A host wrote new bytes while its Body was still at version 4

**Found by** a review of the code (by a model).

**How it showed.** A host that had just been upgraded wrote [end marks](garbled-header-is-not-torn.md) in its log, and [a notice of each](going-back-makes-log-torn.md) in the frame. A holder that was removed in its absence wrote a `kept-*.backup`.
No harm was seen, since `776ca872` passes over all three. But the way back then rests on an argument about that release's reader, and one such argument had already been wrong.

**Cause.** The store knew nothing of versions.

**Fix.** The host tells the store the highest version that any of its Bodies has reached, and frames have marks only from version 5. All Bodies share those frames, and a host with one Body at version 5 can no longer go back.
Waiting for the lowest version would let one tenant that never upgrades take the marks from all the others.

A copy is kept only if it is itself at version 5. The first try asked the view that removes the member, which has no version, so nothing was ever kept. An existing test caught that.

The other changes to a host's folder were read too. The count of torn writes is a value of a field that the release has, the reserve is the release's own file, and the notes of starts are outside the folder.
An overruled replica's standing and an allowance's `came_first` already waited.
After one small workload under each binary, the folders' file names and JSON keys differed only in ones that the release also writes.

**Cost.** Until version 5, a host is as blind as the release to a last write that has lost its header, and deletes a removed holder's copy as the release does.

**Test.** `TestAFrameOfVersion4HasNoMarkAndNoNotice`, `TestTheLogHasEndMarksOnlyFromVersion5` and `TestARemovedHolderWritesNoNewFileAtVersion4` fail without the fix.
