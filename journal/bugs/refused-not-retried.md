# A server's restart made a busy effect skip values

**Found by** an independent tester (a model), on effects.

**How it showed.** A server was stopped for half a second, ten times, under 6,000 posts. Runs of 5 to 11 values were never tried again.

**Cause.** After a refused connection the host gave its claims back, and withdrew. The first waited for a claim in flight, and the second took under a
millisecond, so the plan won and put all claims in doubt.

**Fix.** The order no longer matters: the plan leaves the tenure [closing](../effects.md#closing), and its last word gives the claims back in their place.

**What failed.** Withdrawing only once the claims are back would have mended this path alone. Edits and `offer --drop` end a tenure without asking its host.

**Cost.** None beyond closing.

**Test.** `TestABusyEffectKeepsOrderAndAnswersThroughEditsMovesAndRestarts` on real hosts, which failed before.
