# A `recover --yes` that was killed half-way could not be finished

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The host stayed in the dead Body and the new one, under one name. The new one had no secrets and no network. The same command failed, and with `--body` it founded a second successor.

**Cause.** Founding the new Body, handing it the old one's resources and forgetting the old one were separate steps, and nothing on disk said that the later ones were due.
The first step also closed the old Body's allowance, and only memory knew that it had been open.

**Fix.** The new Body gets a copy of the old allowance, and its membership is then saved with the name of the Body that it succeeds. Whatever next opens the host finishes the rest, and clears that mark.
The same command does so and reports that Body. Until then, the host's secrets, folders and allowances cannot be read or changed by a command.

**Not done.** Going by the new Body's ancestor, with no mark. A host of a living Body may also hold a drill that was recovered from its backup.

**Cost.** One more small synced write. `recover --yes` after a start has finished the job is a new recovery, as it is after one that was not interrupted.

**Test.** `TestAnInterruptedRecoveryIsFinished`, which failed before, and `TestADrillBesideItsAncestorDisplacesNothing`.
Of 120 real kills, 21 left the mark, and all ended in one Body with its secret and allowance.
