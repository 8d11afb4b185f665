# A fix changed how records of format 3 were judged

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** On `be7120f` a deploy gave a removed input's name to another, and an old sender name was used on it again. Upgraded holders rejected that committed record, and the Body stopped.

**Cause.** The fix for [spent sender names](rollback-forgets-replaced-input.md) asked `View.Mended`, which was true already for logs that had been written without it. Nothing replayed an earlier build's log: the stored archives are too plain.

**Fix.** The deploy record says whether it spends those names (`Edit.Spends`). The protocol is 4, so a holder that would ignore the field never gets such a record.
Random logs of `be7120f`, whose plans carry the sum of the state, are now stored and replayed.

**Cost.** A Body on `be7120f` stops for its upgrade, as older ones do.

**Test.** `TestTheLogsOfEarlierVersionsAreJudgedAsTheyWere`, which failed at entry 105 of its first log.
