# One unreadable sector in the state or the log put a host out for good

**Found by** reading, and then shown on three hosts, one on a loop device that gives EIO for chosen sectors.

**How it showed.** With the sector in a state file, the member started again every few seconds, without end. `status` called the running host down, and the component that only it could run
delivered 232 of the next 10,000 values. With the sector in the log, the store never opened. Zeros in the same place were mended in under a second.

**Cause.** Every refusal by the system counted as one that may pass. But EIO is how a drive reports most damage, and how btrfs and ZFS report all of it.

**Fix.** Once a file's reads have failed for 10 s, the store writes and syncs a small file and reads the place again through a new handle, three times. If all the writes work and all the reads fail,
and every Body has other holders, the files are set aside as for a bad checksum, and those refill the host.

**What failed.** The first fix made its trials at once, and asked nothing about other holders. Within the hour an independent tester (a model) lost all 12,000 values of a lone holder to an error of 50 ms,
which the unfixed code survived. A cure that gives up data must first know that there is another copy. The second took [two brief errors for a lasting one](two-brief-read-errors.md).

| Option | Why not |
|---|---|
| Count the member's restarts | A loose cable causes as many, and would cost every Body its copy. |
| Read again through the same handle | One that has outlived its drive fails for ever, though the drive is back. |
| Read the sector as zeros, and let the checksums judge | At the end of the log, zeros pass for a write that was never acknowledged. |
| Give up only the Body that met it | The next compaction meets it too, and that way keeps no files. |

**A later fix.** A review of the journal (by a model) noted that a lone holder restarted its member without end, and that only its log said why. Between tries, a member without a store now runs, and gives the file and the remedy to `status`.
Stopping for good was the other option, but a drive that comes back must then wait for its owner.

**Cost.** A host that is one Body's only holder goes on trying the sector.

**Test.** `TestOnlyALastingReadErrorOnAWorkingDriveIsDamageAndOnlyIfOthersCanRefill`, whose bad sector failed before, and `TestAStoreIsGivenUpForAReadErrorOnlyIfNoBodyNeedsIt`. `TestAMemberThatCannotReadItsDiskSaysWhatToDo` hands the member the error, and failed before the later fix.
