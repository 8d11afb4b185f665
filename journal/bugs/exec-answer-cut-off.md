# `exec` emitted a part of its answer if a child was still printing

**Found by** an independent tester (a model), on connectors.

**How it showed.** A script printed through a slow filter, and exited before it. 12345 was emitted as 123, and nothing was reported. A `sensor` with `every` runs its command the same way.

**Cause.** Children got a second after the command exited, since a daemon may hold its output open for ever. What had come by then counted as the answer.

**What failed.** The first fix read on while the command's session had a process or each second brought more, and took a quiet child for a job that was meant to stay. A child that paused until the timeout still had its first part emitted.
A host that stopped during that wait left the action in doubt, though the command had exited with 0. An earlier form also killed the job at such a stop.

**Fix.** An answer is whole only at the end of its output. If that is still open at the timeout, or when the host begins to hand over, what was printed goes to `errors`, which says that the command succeeded.
Nothing is in doubt, and nothing is killed. An `exec` that nothing reads does not wait.

**Cost.** `echo ok; job &` now fails if its answer is read. The error says to write `job >/dev/null &`.

**Test.** `TestAnAnswerThatPausesUntilPastTheTimeoutIsNotEmittedInPart`, whose child now pauses until the test ends, and `TestAStopDuringTheWaitForAQuietJobLeavesNoDoubt`, which stops a real host once the command has exited.
`TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart` and `TestAJobDoesNotHoldUpAnExecThatNothingReads` guard what worked.
