# The runbook could pick the survivor that lacks the values

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two survivors showed epoch 11. Recovering on one kept 10 of 100 saved values without a warning, though the other had all.

**Cause.** Members pass the newest plan to each other, so the epoch says nothing of a disk. Nothing showed where a log ends, or compared them.

**Fix.** Without a majority, `status` says which members have less than others. A host that sees a survivor with more notes that in its folder. `recover`
compares its own log with those notes, and with any survivor in reach, and refuses unless `--without` names that one as gone.

**What failed.** Showing the epoch of the host's own data would tell these two apart, but not two within one epoch. Asking only at the recovery misses the usual
case, in which the owner has stopped them all.

**Cost.** One file is written when a lost majority shows such a survivor. Survivors that never ran at the same time cannot be compared.

**Test.** `TestRecoverRefusesOnASurvivorThatHasSeenOneWithMore`, which failed before.
