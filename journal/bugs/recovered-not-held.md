# A recovered Body without effects was not held

**Found by** two independent testers (models), on the operator's tools, the second after the first fix.

**How it showed.** The backup's program had no effect, so the Body was not held. In one drill, today's program was deployed, and acted at once.
In another, the drill backed itself up among the home's backups, after which `recover PLACE` refused to choose between the two Bodies.

**Cause.** A recovery guessed, from the program in the backup, whether there was anything to hold.

**What failed.** The first fix kept the guess, so as not to fail `health` where there was nothing to hold. It held the Body at the first deploy with a source or effect.
The broker's queues were then added to the guess, but the schedule of backups and [the address](drill-takes-the-address.md) were not.

**Fix.** Every recovered Body is held. The founding record has always carried that choice, so no format changes. A Body that an earlier release recovered without a hold goes on as it was, until such a deploy.

**Cost.** Every recovery now needs a `release`, and `health` fails until then.

**Tests.** `TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt` and `TestADrillWithoutEffectsWritesNoBackupUntilItsRelease`, each of which failed before its fix.
