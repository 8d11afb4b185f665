# After `recover`, a retried action had another token

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** An action waited in the backup, and the old Body then did it. `settle retry` in the new one sent another `Idempotency-Key`.

**Cause.** A token is made from the Body's identity.

**Fix.** A value that was handed to its effect before the recovery uses the ancestor's.

**Cost.** Only the last ancestor is known, and a value that had not reached its effect in the backup has no token to keep.

**Test.** `TestAValueKeepsItsTokenThroughARecovery`.
