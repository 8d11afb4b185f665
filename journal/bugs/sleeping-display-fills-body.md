# `keep` did nothing while a display's host slept

**Found by** two independent testers (models), on household use and on edits.

**How it showed.** Readings went to a control and to a display with `keep = 1`. With the phone asleep they filled the Body, the input was refused, and the heater stayed on.
With `keep = "4s"`, a phone that woke was given values from long before, as new.

**Cause.** `keep` applied to the output's own stream. While the output has no host, values wait on the connection before it.

**Fix.** The leader's [record of expiry](keep-raised-wedges-output.md) can also move an unplaced output past the waiting values that it would not keep. They get their numbers, so a reader is told `missed`.
The leader does so once more just before each plan. It counts as a step, so that no runner starts from a position before it.

**Cost.** A plan that follows such a record waits for its commit before the hosts start. A value that is kept has its age counted afresh once the output runs, so it can last up to twice `keep`.

**Test.** `TestKeepHoldsForWhatWaitsForAnOutputWithoutAHost` had its input refused before.
