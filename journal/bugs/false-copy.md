# A quick restart on a slow uplink was reported as a running copy

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** A member behind 1 Mbit/s was killed with a backlog and started at once. Its peer raised the trouble `copy`.

**Cause.** The dead process's unsent bytes kept arriving, and passed for a sign of life. The only guard was that refusals had to go on for a second.

**Fix.** Each beat echoes the receiver's clock, and so shows a moment at which its sender ran. A copy is reported only once that moment is after the second process first called. The second of patience is gone.

**What lost.** A longer patience, which some backlog outlasts.

**Cost.** A real copy is reported at its second call. The restarted host still waits for its old session to end.

**Test.** `TestAHostThatRestartsBehindItsLastBytesIsNoClone`, which failed before. The tester's own case was not kept, so it was not run again.
