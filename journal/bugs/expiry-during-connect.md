# An action was carried out past its `expiry` after a slow connect

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** A value that expired while its effect was connecting was still acted on.

**Cause.** Its age was checked only before the attempt. The check after connecting covered only the lease.

**Fix.** `Action.Lease` also fails if the value has expired before its first call, so every kind that calls it is covered. The next attempt sends the value to `errors`.

**A fix that failed.** At first every call checked the age. An independent tester (a model) showed that packet loss then closed the connection of a request that the server already had.
Its answer was lost, and `errors` could say that it had expired.

**Cost.** None. A request that was sent in time can still arrive after its expiry.

**Tests.** `TestAValueThatExpiresDuringASlowConnectIsNotActedOn` and `TestAValueDoesNotExpireOnceItsActionIsUnderWay`, which failed before.
