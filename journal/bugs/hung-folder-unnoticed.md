# A `file` stayed on a host whose folder hung

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** Nothing was written for 40 s, and `status` had no trouble.

**Cause.** A probe had no time limit, and an unproven offer holds the effect back without giving a reason.

**Fix.** After 12 s the host withdraws, until that probe returns. An action that overruns starts a probe, so a folder that hangs later moves the effect too.

**What failed.** Starting another probe at each timeout would keep one more thread waiting each time, all night.

**Cost.** None.

**Test.** `TestAHungFolderMakesItsHostWithdraw`, which fails with the fix taken out.
