# A child with its own session and environment outlives a killed host (open)

**Found by** an independent tester (a model), on the fixes to commands.

**How it shows.** The lamp got OFF from the successor, and then ON from the child.

**Cause.** Such a child carries no mark of the command that started it.

**Fix.** Not attempted. The kernel kills the command with the host, so the child has lost its parent before the warden looks.
To keep that tie, each command would need a cgroup, or a process that adopts its orphans.

**Test.** `TestAChildWithItsOwnSessionAndEnvironmentEndsWithTheHost`, marked as a known bug.
