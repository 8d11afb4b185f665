# A `repeatable` action that may have happened was reported only as expired

**Found by** an independent tester (a model), as a lead. It was reproduced in the tests of `internal/host/edge`, not on real hosts.

**How it shows.** An attempt gets no answer, and the value expires before the retry. `errors` says "expired: it waited …", as for a value that was never sent, and nothing is in doubt.
`component.Expirer` says that an expired value goes to the error stream *instead*, but the device may have acted on this one.

**Cause.** `round.attempt` treats an unsure attempt of a `repeatable` effect like one that certainly did not happen. The next attempt knows nothing of it.

**Fix.** The effect keeps the last value on which an attempt may have taken effect, and each claim saves that in the ledger. If its host is lost, all that it had claimed counts.
When such a value expires, or fails for good, its entry ends with "but an earlier attempt may have taken effect".

**What lost,** on paper. The value could expire into doubt. But a poll with an `expiry`, against a server that answers 503, would then leave a doubt for each value, and 10,000 of them stop every effect of the Body.
Nor is there anything to decide: the owner has said that the action is safe to repeat, and of no use once late.

**Cost.** One number in each claim of a repeatable effect. After a loss, the note also goes on values that the host had claimed and not begun.

**Test.** `TestAValueThatExpiresAfterAnUnsureAttemptIsNotReportedAsMerelyLate`, which failed before, and `TestTheClaimsOfALostHostCountAsTried`.
