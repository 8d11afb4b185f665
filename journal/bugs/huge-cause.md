# One malformed answer of 9 MB stopped an effect in silence

**Found by** an independent tester (a model), on effects.

**How it showed.** The effect stopped, with no trouble and a passing `health`.

**Cause.** net/http quotes the whole bad line in its error. That text went into the `Ack` or `Claim`, which was then too large, and was sent again for ever.

**Fix.** Every cause that leaves the edge is cut to 4 KiB, those of probes and sources too. If an `Ack` is rejected, its answers are turned into failures before
it is sent again.

**Cost.** None.

**Test.** `TestAHugeCauseIsCutShort`, which fails with the fix taken out.
