# One unreadable sector in the state or the log put a host out for good

**Found by** reading, and then shown on three hosts, one on a loop device that gives EIO for chosen sectors.

**How it showed.** With the sector in a state file, the member started again every few seconds, without end. `status` called the running host down, and the component that only it could run
delivered 232 of the next 10,000 values. With the sector in the log, the store never opened. Zeros in the same place were mended in under a second.

**Cause.** Every refusal by the system counted as one that may pass. But EIO is how a drive reports most damage, and how btrfs and ZFS report all of it.

**Fix.** After an EIO the store writes and syncs a small file and reads the place again through a new handle, three times. If all the writes work and all the reads fail, the files are set aside as for a bad checksum, and the other holders refill the host.

| Option | Why not |
|---|---|
| Count the member's restarts | A loose cable causes as many, and would cost every Body its copy. |
| Read again through the same handle | One that has outlived its drive fails for ever, though the drive is back. |
| Read the sector as zeros, and let the checksums judge | At the end of the log, zeros pass for a write that was never acknowledged. |
| Give up only the Body that met it | The next compaction meets it too, and that way keeps no files. |

**Cost.** Four syncs after an EIO. As with a bad checksum, a Body whose only holder this is needs its backup; the files are kept.

**Test.** `TestABadSectorIsDamageAndADeadDriveIsNot`, which failed before. On the three hosts, all 22,000 values now arrive.
