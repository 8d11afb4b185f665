# `exec` emits a part of its answer if a child is still printing (open)

**Found by** an independent tester (a model), on connectors.

**How it shows.** A script prints through a slow filter, and exits before it. 12345 is emitted as 123, and nothing is reported.

**Cause.** Children get a second after the command exits, since a daemon may hold its output open for ever. What has come by then counts as the answer.

**Fix.** Not attempted. To wait until the timeout, or to fail, would break the scripts that print an answer and leave a daemon behind.

**Test.** `TestAnAnswerThatAChildStillPrintsIsNotEmittedInPart`, marked as a known bug.
