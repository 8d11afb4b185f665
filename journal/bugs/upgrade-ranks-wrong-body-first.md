# The upgrade took a tenant for a shared host's first Body

**Found by** an independent tester (a model), on the fixes.

**How it showed.** On a host that had recovered a tenant's Body, or had been copied to a new card, the tenant's command read the owner's secret, and the owner's scripts were confined.

**Cause.** Older versions kept no order. Where the folders' ages did not show one, the only Body founded on the host counted as the first, though a host usually joins its owner's.

**Fix.** Nobody is then first. Only the operator can know, and says so with `allow unconfined`; `deny unconfined` confines a first Body too.

**Cost.** On such a host, the owner's scripts that need the home folder fail until that step of the upgrade is taken.

**Test.** `TestAnUpgradeTrustsNoBodyOnAGuess`, which failed before.
