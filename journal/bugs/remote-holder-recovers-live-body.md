# `recover` on a remote holder founded a twin of a living Body

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** With both hosts at home running and in reach, `recover --yes` on the stopped remote holder succeeded. The home and the twin then saved different values.

**Cause.** The check for a living Body asks the members for their status. A remote holder may read none, so it asked nobody, and took that for nobody being in reach.

**Fix.** A member refuses a key only after a majority has saved a record, since the key might be new. That refusal now has its own words for the remote holder's key. `recover` and `join --replace` ask for it, and stop if they get it.

**What lost,** on paper. Letting the remote holder read the status would be a new right. Taking any refusal for life would be wrong, since a host that has left the Body refuses too.

**Cost.** Up to 5 s more for a true recovery there. A home that still runs `776ca872` does not give the answer. A remote holder does not learn whether a lone survivor at home has more than it.

**Test.** `TestAReadableRemoteHolderRecoversItsBodyOnlyOnceTheHomeIsGone`, which failed before.
