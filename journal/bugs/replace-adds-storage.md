# `join --replace` added `storage` to a host that never offered it

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** A board that offered only `sensor` followed its recovered Body. It then offered `storage` too, and became a holder.

**Cause.** The old offers were added to the default of `--offer`. That is right for `recover`, whose host is the only one to keep the new Body, and the two commands share the code.

**Fix.** The old offers replace the default. Only `recover` adds `storage`.

**Cost.** None.

**Test.** `TestASurvivorOffersTheRecoveredBodyOnlyWhatItOfferedBefore`, which failed before.
