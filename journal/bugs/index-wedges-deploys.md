# `value[1e99999999]` kept a host from deploying

**Found by** an independent tester (a model), on access and limits.

**How it showed.** The check ran for many minutes, in the host's one place for checking programs.

**Cause.** The index was spelt out in decimal, for the fingerprint, before its range was looked at.

**Fix.** A number that no float holds is not spelt out. Others keep their spelling, since the layouts of saved state depend on it.

**Test.** `TestAHugeIndexIsAMistake`, which gave up after a minute before.
