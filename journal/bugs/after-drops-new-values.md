# `recv --after` destroyed unread values once an output's numbers started again

**Found by** two independent testers (models), on clients and on live edits.

**How it showed.** A reader noted `seq` 20. The output was removed and rolled back, or the Body was recovered from a backup made at 10. After 25 more
values, `recv --after 20` gave 5, or 15. The others were acknowledged unseen.

**Cause.** Numbers were carried on only from the program just before, a recovery went on from the backup's, and `After` was taken for an
acknowledgement of whatever had that number.

**Fix.** The ledger remembers where each name's output stood when it gave the name up, by removal or rename, and the next goes on from there
(`ledger/numbering.go`). It also keeps what had been acknowledged, so a reader gets `missed` for what a deploy discarded. Where waiting values already
have their numbers, which is after a recovery or a rename to a used name, the flow is marked, and `After` past the last sure number is refused until a
reader has resumed from a sure one.

**What failed.** At first any later acknowledgement lifted the refusal. So one plain `recv` let the old number through, and a reader that acknowledges only by its next
`--after` was refused for good. Making a recovered Body's numbers jump would need no refusal. But the
backup's unread values would have to take new numbers, and so come twice to a reader that has had them, or a stream would need a gap, which every
count of waiting values assumes away. Neither was built.

**Cost.** Up to 10,000 names in the metadata; past that, one number stands for all. Outputs that were removed before format 3 are not known.
After a recovery, a reader that starts without a number and later resumes with one is refused once, and gets again what it had not acknowledged.

**Test.** `TestAnOutputThatComesBackGoesOnFromItsLastNumber`, `TestAnOldNumberIsRefusedAfterAnotherReaderHasRead` and `TestANumberThatMayMeanAnotherValueIsRefused`, which failed before.
