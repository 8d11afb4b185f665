# A `repeatable` action that may have happened is reported only as expired (open)

**Found by** an independent tester (a model), as a lead. It was reproduced in the tests of `internal/host/edge`, not on real hosts.

**How it shows.** An attempt gets no answer, and the value expires before the retry. `errors` says "expired: it waited …", as for a value that was never sent, and nothing is in doubt.
`component.Expirer` says that an expired value goes to the error stream *instead*, but the device may have acted on this one.

**Cause.** `round.attempt` treats an unsure attempt of a `repeatable` effect like one that certainly did not happen. The next attempt knows nothing of it.

**Fix.** None has been tried. The report would have to tell of earlier attempts, including those of a host that was lost.

**Test.** `TestAValueThatExpiresAfterAnUnsureAttemptIsNotReportedAsMerelyLate` is an expected failure.
