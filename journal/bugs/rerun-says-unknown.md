# A rerun called unchanged lines `unknown` for good

**Found by** an independent tester (a model), on inputs and outputs.

**How it showed.** After a deploy had widened the input, or after 4,096 stretches of refused lines, all of a named sender's earlier lines were `unknown` in every run.

**Cause.** The sum is over the binary form, which depends on the type, and the first value of a new type ended it. With skipped numbers forgotten, the client did not know which lines to sum.

**Fix.** A deploy notes the former type in the sender's `Digest`, and a rerun encodes each line in the type that it had. Among forgotten numbers it sums the good lines, and a match proves that just those were saved. Format 3 only.
At first each sender had room for only 4 KiB of types, since every checkpoint repeats them. Those that do not fit are now kept once for all senders (`FormerTypes`), by deploys that say so.

**Cost.** Up to 4 KiB of former types for each named sender, and 1 MiB for all. Earlier lines are still `unknown` past that, if a good line was lost among the forgotten ones, or with over 65,536 bad lines between two sums.

**Test.** `TestARerunComparesEachLineInTheTypeThatItHad` and `TestWhatTheLogHasForgottenIsProvedByItsSum`, which failed before, as did `TestARerunIsComparedAfterAChangeOfAVeryLongType`. `TestSendersShareTheirLongFormerTypes` has the bound.
