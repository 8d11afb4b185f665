# `coop revoke` skipped a Body that it could not reach

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `revoke` exited 0, and left the host in a Body that was off.

**Cause.** Bodies were dropped by their last known members.

**Fix.** Every Body without a majority in reach fails the job. The host's key is kept for the next run, when its name may be gone.

**What failed.** Counting every Body without a majority as unreached failed `TestCoop`, which replaces a leader just after its death. A job now waits up to 10 s for elections.

**Cost.** A Body that has ended fails each `revoke` and `replace` until it is forgotten.

**Test.** `TestARevocationFailsUntilEveryBodyIsChecked`.
