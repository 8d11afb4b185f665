# A watcher that resumes by number skips values once another output has the name (open)

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** The example clients watched `screen` up to 20 and slept. Another output was renamed to `screen`. They resumed after 20, and gave 5 of the next 25 values with no `missed`.

**Cause.** Only an open watcher is tied to its stream. One that opens again has just a number.

**What was done.** A number past the stream's end is refused, which was the tester's case. If the other output has already come that far, its values up to there are still skipped.
Refusing every doubtful number, as for a reader, would turn away honest watchers of a recovered Body for good, since they acknowledge nothing. That needs the stream's identity in the API.

**Test.** `TestAWatcherCannotResumePastAnOutputsEnd`. `TestAWatcherCannotResumeWithAnotherOutputsNumber` is an expected failure.
