# `backup --force` replaced a link, and left its target stale

**Found by** the developers (models), following a lead.

**How it showed.** With FILE a link to another drive, the command reported success, and the drive kept the old backup.

**Cause.** The new file is renamed into place, which replaces whatever has that name, even a pipe or a device.

**Fix.** Links are followed first. A link that leads nowhere, as when its drive is not mounted, is refused. So is anything but a regular file.

**Cost.** The first backup must name the target, not the link.

**Test.** `TestAForcedBackupFollowsALinkAndReplacesOnlyAFile`, which failed before.
