# One unreadable sector restarted a member without end

**Found by** an independent tester (a model), on disks.

**How it showed.** A sector of a large value gave EIO on the only host for the next component. Its member restarted 12 times in 45 s, with two sound copies in reach.

**Cause.** A failed read counted as a failed disk. It blew no fuse and marked nothing, so the next member read the same file.

**Fix.** A read goes on past bad sectors, and the pieces on them count as damaged. They are fetched, and the file is written anew, since writing beside a bad sector can take reading it.
The same sector had failed a whole `recover --yes`, which now reports that value as lost.

**Cost.** None known.

**Test.** `TestABadSectorIsMendedFromAPeer`, `TestARecoveryReportsAnUnreadableValueAsAGap`, and the story `large-values-rot`.
