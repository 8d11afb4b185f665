# Two upgrades at once could restart two holders of one Body

**Found by** a review of the code (by a model).

**How it showed.** Two of three holders were told at the same moment to try a binary, and both restarted. With a binary that hangs, the Body then stops until their patience runs out.

**Cause.** Each host checked that the others were up, and each command kept only its own hosts apart.

**Fix.** A holder puts its boot in the log, waits until its own view has that, and then checks again, counting as absent any holder that has done the same. The log orders the two, so at least the later one sees the other and withdraws.
The mark needs no clock and no clearing, since it means nothing once the plan has that member under another boot.

A lock among the commands was rejected on paper. Two operators may reach different hosts of a Body that neither knows.

**Cost.** One more record in each Body's history for each restart of a holder. It needs version 5, so the upgrade from `776ca872` is not covered, and nor is a remote holder, which may write no record.

**Test.** `TestTwoHoldersThatAreToldAtOnceDoNotBothRestart`, which failed before.
