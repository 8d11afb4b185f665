# A deploy of an unrelated reader swapped two paths

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** Under load, about one deploy in twelve had a `gate` pair a value with the one before it.

**Cause.** An origin records a fork as the reader's position among those of the stream. A value that had taken one path had the old program's position there, and got the new one's on the other.

**Fix.** A deploy records an edge's former position for the values that another reader has already taken.

**What lost.** Counting only readers that lead to a meeting would still fail when one of those is added, or moved in the file.

**Test.** `TestRunsGiveWhatTheTestCommandDoes` through edits, of which one seed in 50 failed before.
