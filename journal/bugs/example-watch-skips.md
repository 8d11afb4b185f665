# A watcher that resumed by number skipped values once another output had the name

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** The example clients watched `screen` up to 20 and slept. Another output was renamed to `screen`. They resumed after 20, and gave 5 of the next 25 values with no `missed`.

**Cause.** Only an open watcher was tied to its stream. One that opened again had just a number.

**Fix.** A watcher's or tap's deliveries name their `stream`, by Body and flow, and one that resumes gives it back. The example clients do. Another stream under the name is refused.
A bare number is refused past the stream's end, and wherever a reader's would be doubted, after a recovery or a rename to a used name.

**A second fix.** That doubt ended when the output's reader resumed, and a bare number from the old stream then passed. It is the same request as an honest watcher's, but only for the numbers
that both outputs have had under the name. The deploy noted those, and they stayed refused without `stream`.

**What that left.** A recovery cannot know how far the old Body counted, so that doubt still ends with the reader's. A connection that is tapped has no such record. Both need `stream`.

**The last fix.** A watcher's or tap's number is always refused without its `stream`, unless it is 0, which skips nothing. The note in the deploy is gone. No verdict or sum had read it, so old logs are judged as before.

**Cost.** About 25 bytes in each watched line. A script that resumes a watcher by a bare number must now keep `stream` too.

**Test.** `TestAWatcherCannotResumeWithAnotherOutputsNumber` failed before the first fix, `TestABareNumberIsStillRefusedOnceAReaderHasResumed` before the second, and `TestAWatchersNumberFromBeforeARecoveryIsRefused` before the last.
That one runs on real hosts, and replaces a marked test that read the deleted note.
