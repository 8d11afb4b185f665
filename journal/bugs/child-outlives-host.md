# A child with its own session and environment outlives a killed host (open)

**Found by** an independent tester (a model), on the fixes to commands.

**How it shows.** The lamp got OFF from the successor, and then ON from the child.

**Cause.** Such a child carries no mark of the command that started it.

**Fix.** Not attempted.

**Test.** None in the project yet.
