# What an interrupted backup left kept all later ones from fitting

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** On a drive with room for two backups, a holder was killed late in one. All later ones failed, and advised deleting old backups, of which `backup list` showed only the one good one.

**Cause.** Partial files were removed only after a good backup.

**Fix.** Before it writes, a holder removes its own partial files, and the earlier ones of members that are not in the plan.

**Not chosen.** Removing all earlier ones could break off another holder's slow backup.

**Cost.** One more listing for each backup.

**Test.** `TestWhatAnInterruptedBackupLeftMakesRoomForTheNext`, which failed before.
