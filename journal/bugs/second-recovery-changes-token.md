# After two recoveries, an action was retried under another key

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A repeatable action reached its server. After two recoveries and `settle retry`, it came with another `Idempotency-Key`, so the server would have done it again.

**Cause.** The key is a digest of the Body in which the value was saved. Every inherited value was taken for the nearest ancestor's.

**Fix.** From version 5, a recovered Body keeps the last epoch of each forebear beside its identity, and `View.BodyAt` finds the right one.

**Cost.** One number for each of up to 32 forebears.

**Test.** `TestAnActionKeepsItsKeyThroughAnyNumberOfRecoveries`, which failed at the second recovery.
