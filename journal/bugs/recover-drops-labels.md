# `recover` dropped a Body's name and labels

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After a recovery, every script with `--body home` failed, and `coop --select` passed the Body over. The backup had the labels.

**Cause.** The new Body's View is built from a list of what to keep, which predates labels.

**Fix.** They are kept.

**Cost.** A host that has both Bodies, as in a drill, refuses the name as ambiguous. Dropping the name there would send `--body home` to the dead one after a real loss.

**Test.** `TestARecoveredBodyKeepsItsNameAndLabels`, which failed before.
