# A log whose last write was garbled with its header passed for whole

**Found by** an independent tester (a model), on disks and upgrades.

**How it showed.** Under `trust-reboots`, two holders saved a value while the third was away, and then lost power. The last KiB of one log was overwritten. That holder and the third served without the value, and the other stopped with two histories when it returned.

**Cause.** The store knows [a torn write](torn-end-votes.md) by its header, and a bad sector can take that too. The log then looks like an old image, so the default roll call waits for the other holders, but `trust-reboots` does not.

Log files are reused, so arbitrary bytes followed the last frame of a sound log too.

**Fix.** Each write ends with a mark, made from the store's id and the frame's number, which the next frame overwrites. Anything else in that place counts as a torn write, zeros included.
A segment that has yet to be used must start with zeros, or with a header from its earlier life. Making room on a full disk used to cut the remains of a torn write off before they were judged, and now leaves them.

Marks [wait for version 5](end-marks-before-version-5.md), and each frame [says whether it has one](going-back-makes-log-torn.md).

| Option | Why it lost |
|---|---|
| Fill reused segments with zeros | Every byte would be written twice, and a sector that reads as zeros would pass. |
| Have each frame sum the old bytes after it | Each reused segment would have to be read first. |

**What is left.** A disk that gives back exactly what the place held before has not honoured a sync, and is an old image. Zeros in place of a segment's first frame needed [a second fix](zeroed-first-write-loses-value.md).

**Cost.** A direct write is one sector longer, which doubles the smallest. There are no more syncs.

**Test.** `TestALastFrameThatIsGarbledWithItsHeaderIsToldAfterAReboot` fails if the marks are not checked. `TestALogFromBeforeEndMarksIsNotTakenForTorn` covers the upgrade.
