# An action was carried out past its `expiry` after a slow connect

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** A value that expired while its effect was connecting was still acted on.

**Cause.** Its age was checked only before the attempt. The check after connecting covered only the lease.

**Fix.** `Action.Lease` also fails once the value has expired, so every kind that calls it is covered. The next attempt sends the value to `errors`.

**Cost.** A request that a cut holds up in the kernel is now also discarded once it has expired. It is then in doubt, where it might have arrived late.

**Test.** `TestAValueThatExpiresDuringASlowConnectIsNotActedOn`, which failed before.
