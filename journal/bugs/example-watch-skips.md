# A watcher that resumed by number skipped values once another output had the name (open for a bare number)

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** The example clients watched `screen` up to 20 and slept. Another output was renamed to `screen`. They resumed after 20, and gave 5 of the next 25 values with no `missed`.

**Cause.** Only an open watcher was tied to its stream. One that opened again had just a number.

**Fix.** A watcher's or tap's deliveries name their `stream`, by Body and flow, and one that resumes gives it back. The example clients do. Another stream under the name is refused.
A bare number is refused past the stream's end, and wherever a reader's would be doubted, after a recovery or a rename to a used name.

**What is left.** That doubt ends when the output's reader resumes, and a connection has none. A bare number from the old stream then passes. It is the same request as an honest watcher's,
so the only cure is to refuse every bare number, which would stop all programs that resume as the manual used to say.

**Cost.** About 25 bytes in each watched line. After a recovery or such a rename, a watcher that gives no `stream` is refused, and told the present one.

**Test.** `TestAWatcherCannotResumeWithAnotherOutputsNumber`, which failed before, and `TestAWatcherCannotResumePastAnOutputsEnd`. `TestABareNumberIsStillRefusedOnceAReaderHasResumed` is an expected failure.
