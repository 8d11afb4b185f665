# After a lost majority, the other survivors stay in the dead Body (open)

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A survivor that joined the recovered Body belonged to two. `health` failed for good, and every command needed `--body`.

**Cause.** The runbook said to invite each other host, and not that it must join from a new folder.

**What was done.** The runbook says so.

**What failed.** Letting `join` replace an ancestor, as `recover` does, was not built. A host of a living Body that joined a drill's would lose its replica.
Nor was keeping the ancestor but leaving it out of `health` and of the default `--body`: any Body can name any ancestor, so commands would go to the wrong one, and a living Body's lost majority would be hidden.

**Cost.** Secrets and folders must be set again on those hosts.

**Test.** `TestASurvivorThatJoinsTheRecoveredBodyIsHealthy` is an expected failure.
