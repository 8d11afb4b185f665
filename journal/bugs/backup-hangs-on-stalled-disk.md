# `backup` on a holder with a stalled disk never ended

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `backup --timeout 5s` was still waiting after 60 s, with two sound holders in reach.

**Cause.** The member waited for its own replica without an end, and the command ignored `--timeout`.

**Fix.** A member whose disk has stalled fails its backups as `unavailable`, so the client asks another holder. `--timeout` bounds each silence of the host. It does not bound the whole, which may rightly take hours, nor count the time that the output blocks.

**Cost.** A backup of a holder that must first fetch many large values may need a longer `--timeout`.

**Test.** `TestABackupPassesOverAHolderWhoseDiskHasStalled`, which failed before.
