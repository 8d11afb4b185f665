# A command that was killed counted as failed for good

**Found by** an independent tester (a model), on the connectors.

**How it showed.** A `repeatable` `exec` got SIGKILL before it had acted. Its value went to `errors`, and was neither tried again nor in doubt.

**Cause.** Any end but success or the timeout was taken for a failing exit status.

**Fix.** A command that something else has ended may have acted, as after a timeout. One that crashes still fails, or a repeatable one would hold up all later values.

**Cost.** A repeatable command that runs out of memory on one value is tried until that expires or is dropped.

**Test.** `TestACommandThatIsKilledMayHaveActed`, which failed before.
