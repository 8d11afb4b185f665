# A quick restart on a slow uplink is reported as a running copy (open)

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** A member behind 1 Mbit/s is killed with a backlog and starts at once. Its peer raises the trouble `copy`.

**Cause.** The dead process's unsent bytes keep arriving, and pass for a sign of life.

**Fix.** Not attempted.

**Test.** None in the project yet.
