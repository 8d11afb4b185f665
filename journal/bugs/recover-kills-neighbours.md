# A backup that did not fit took the host's other Bodies with it

**Found by** an independent tester (a model), on shared hosts.

**How it showed.** `recover` of 149 MiB on a host with 132 MiB free ended at 0 bytes, and the store never opened again.

**Cause.** Recovery never asked for room, and its clean-up went to the store that the failed write had just ended.

**Fix.** It writes through `Store.BulkShare`, which refuses a write that would leave under 32 MiB. The store lives on, and the clean-up deletes what was written.

**Cost.** None known.

**Test.** `TestABackupThatDoesNotFitHarmsNoOtherBody`.
