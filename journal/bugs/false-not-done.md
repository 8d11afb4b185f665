# `losses` said "not done" of a request that got 200

**Found by** an independent tester (a model), on effects.

**How it showed.** An answer broke off while its block was edited. The report invited the owner to order again.

**Cause.** A verdict was all that an ended tenure could report, and every failure was given the verdict "not done", also that of a command which ran and exited
1.

**Fix.** Outcomes have no verdict any more. A failure goes to `errors` with its own cause, from a closing tenure or a late one. Only a value that was never
begun is "not done".

**Cost.** None.

**Test.** `TestALivingHostClosesItsTenureBeforeTheNextClaims`, which fails with the fix taken out. `TestPausedHostStopsActingAndSettles` has the late report.
