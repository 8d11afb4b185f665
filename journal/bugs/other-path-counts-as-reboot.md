# A restart under another name for the same folder counted as a reboot

**Found by** an independent tester (a model), on the core.

**How it showed.** With one of three holders away, another was restarted through a link to its folder, or after a rename. The Body stopped, and `status` said that this holder had rebooted.

**Cause.** The marker was looked up by the folder's path alone.

**Fix.** A start finds the marker under which the same files last ran, by [the notes](old-folder-forks-body.md). Resolving links would have left renames and bind mounts out.

**Cost.** One small file in memory for each store.

**Test.** `TestAnotherNameForAFolderIsNoReboot`, which fails without the notes.
