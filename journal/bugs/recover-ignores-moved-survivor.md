# `recover` ignored a survivor whose folder had been copied

**Found by** an independent tester (a model), on the fixes to disks and reboots.

**How it showed.** The survivor with all 100 values was shown as having less than one with 10, and `recover --yes` on that one went ahead.

**Cause.** A replica that may not vote loads no log, so its end was 0. A recovery reads that log all the same.

**Fix.** It notes where the log ends, and tells the others apart from its votes.

**Cost.** None known.

**Test.** `TestASurvivorWhoseFolderWasCopiedCountsForRecover`.
