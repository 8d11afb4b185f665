# `exec` emitted a part of its answer if a child was still printing (open for a long pause, and for a stop)

**Found by** an independent tester (a model), on connectors.

**How it showed.** A script printed through a slow filter, and exited before it. 12345 was emitted as 123, and nothing was reported. A `sensor` with `every` runs its command the same way.

**Cause.** Children got a second after the command exited, since a daemon may hold its output open for ever. What had come by then counted as the answer.

**Fix.** An output that is still open is read on, until the timeout, while the command's session has a process or each second brings more.
An answer that grew after the first second and has not ended by then goes to `errors`. Nothing is killed. An `exec` that nothing reads waits only the second.

**What stays open.** A child that is quiet from the first second until the timeout looks like the job in `echo ok; job &`, and one in another session that pauses for a second looks like a daemon.
To fail there would break those scripts.

**Still open.** A host that stops while `exec` waits on a quiet job loses the answer and leaves the action in doubt, though the command has exited with 0. The wait brought this: `914c486` emitted the answer.
`TestAStopDuringTheWaitForAQuietJobKeepsTheAnswer` is an expected failure.

**What failed.** The first fix kept the job tied to its host throughout the wait, so a stop killed it, as an independent tester (a model) showed. `TestAJobIsLetGoWhileItsAnswerIsAwaited` failed with that.

**Cost.** A job that keeps the output open delays an answer that is read until the timeout, and fails it if the job goes on printing. The action is under way for that long.

**Test.** `TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart` and `TestAnAnswerThatStillGrowsAtTheTimeoutFails`, which failed before.
`TestAQuietJobNeitherFailsItsCommandNorIsKilled` and `TestAJobDoesNotHoldUpAnExecThatNothingReads` guard what worked. `TestAnAnswerThatPausesUntilPastTheTimeoutIsNotEmittedInPart` is an expected failure.
