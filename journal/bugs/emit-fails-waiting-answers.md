# Adding `emit` failed the answers to all waiting values

**Found by** an independent tester (a model), on live edits.

**How it showed.** Three requests got 200, and went to `errors` as malformed.

**Cause.** The request was kept only if there was an `emit` then, and decoded if there was one now.

**Fix.** [The cause](request-widened.md) is always kept, and is decoded only if `emit` reads `request`.

**Cost.** A value over 1 MiB is kept only if `emit` already needs it.

**Test.** `TestAWaitingValueKeepsItsMeaningThroughAnEdit`, which failed before.
