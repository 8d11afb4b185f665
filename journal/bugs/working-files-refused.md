# Files that Mosquitto serves from, and a backup's own key, were refused

**Found by** an independent tester (a model), on a household's day.

**How it showed.** `mqtt import` took nothing if a user came twice or had no password, or a rule named `$share/…`. An ACL whose lines ended in CR alone became one comment, in silence.
`recover` called the right key no key if it had a blank beside it, or was saved as UTF-16.

**Cause.** The readers of Mosquitto's files knew only good lines and mistakes. The key's file went to `age` untrimmed.

**Fix.** Lines without effect are passed over, each with a remark. Mosquitto 2.0.11 was tried first to learn what they mean: a user's last password counts, a bare name changes nothing, and a rule for `$share` neither grants nor denies a shared subscription. Dropping them therefore gives nobody more access.
A file with no user at all is still refused, as it is probably the wrong file. So are lines that end in CR, since reading them would grant what Mosquitto did not.
A key's file is decoded by its byte order mark, its lines are trimmed, and an error names the line without quoting it.

**Cost.** None.

**Test.** `TestLinesWithoutEffectInMosquittoArePassedOverWithARemark`, `TestAMistakeNamesItsLineAndNoPassword` and `TestAKeyOpensItsBackupHoweverItWasSaved`.
