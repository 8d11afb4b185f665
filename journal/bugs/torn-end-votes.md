# A log with a damaged end voted for the shorter history

**Found by** a review of the journal (by a model), which had listed it as a limit that no system could remove.

**How it showed.** After a power cut, a holder whose last synced write was damaged made a majority with one that had never had that write. It took the third holder's disk to be lost too, or that holder to be away under `trust-reboots`.

**Cause.** A torn write and a damaged one have the same bytes, and the store took both for a write that was never acknowledged. A roll call also accepts the answer of a holder that has lost its disk.

**Fix.** The store need not tell the two apart, only say that it found one. It counts them in the low half of the number that it draws at a reboot, so nothing new is stored, and a second reboot hides nothing.
Such a holder's roll call is the strict one, and an emptied disk cannot answer it (`restart/torn.go`). The vote guard then does the rest. If the write may be nowhere else, the Body waits for the owner.

Treating a torn log as stale was the other option. A power cut under load can tear all three, and would then leave only `recover`.

**A lone holder** has the only copy, so nothing can bring the write back or say whether it was acknowledged. It used to go on and only log that. It now reports it in `errors`, and `health` fails until the owner dismisses that.
Waiting for a `vouch` would save nothing, and a home with one machine must come back from a power cut unaided. The report is lost if the host dies again before its first commit.

A write whose header is garbled too has [its own entry](garbled-header-is-not-torn.md).

**Cost.** If one power cut tears a write on one holder and kills another's disk, the Body needs a `vouch`. So may one whose host is upgraded while it still waits after a reboot.

**Test.** `TestATornLogVotesOnlyAfterTheHoldersThatCouldHaveItsEnd` and `TestDamageToTheLastFrameIsToldAfterAReboot`, which fail if the store does not tell. `TestALoneHolderReportsItsUnreadableLastWrite` fails without the report.
