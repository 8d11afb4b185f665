# A new display's present value came after the newer value that `keep` had dropped

**Found by** an independent tester (a model), on the core.

**How it showed.** A display with `keep = "2s"` was added to a variable while its host was off. The variable went from "home" to "away". When the host returned 4 s later, the display showed "home".

**Cause.** Expiry takes the step that an output without a host would have taken, but left its present values due.

**Fix.** If the dropped values wait on a connection that is owed a present value, the leader's record says so, and the output's present values go with them.
Values from before the deploy, on another connection, take none along.

**Cost.** `missed` does not count those present values: only the output's host can work out how many there are.

**Test.** `TestAPresentValueGoesWithTheNewerOnesThatKeepDrops`, which failed before.
