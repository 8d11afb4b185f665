# A second power cut hid a lone holder's lost write

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** A lone holder's last write, a saved value, was damaged at a power cut. The power failed again during the next start. The value was gone, and `errors` stayed empty.

**Cause.** The replica saved that it was past its reboot before it had a leader. From then until the report was saved, only memory knew of the torn write.

**Fix.** The replica starts as before, but stays marked as torn until its leader has saved the report.

**A second fix.** `vouch` still cleared the mark at once, so a kill just after it lost the report. A vouch for a moved folder lost it every time.
The number that a store draws at a reboot has a random half and a count of tears. A vouch now saves only the random half, so the replica waits for nobody and is still torn.
`TestALostWriteIsReportedAfterAVouchAndAKill` and `TestALostWriteIsReportedAfterAVouchForAMovedFolder` fail without that.

**Cost.** A power cut between the report and the clearing repeats the report.

**Test.** `TestALoneHolderReportsItsLostWriteAfterASecondPowerCut` fails without the fix.
