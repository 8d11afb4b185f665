# A remote holder was seated beside a thin copy, and one loss stopped the Body

**Found by** an independent tester (a model), on real hosts.

**How it showed.** While a thin snapshot was on its way to one server, the owner added a remote holder and removed the laptop. The other server died. The two that were left could not lead, since one lacked segments and the other was blind.

**Cause.** The rule against that seat went by the server's holdings, which still described its state from before the snapshot. The joint state then ended on a majority of the leader and the blind holder.

**Fix.** A blind holder is seated only when each holder at home follows the log, so that no snapshot is on its way. A joint state with a blind holder also waits while a new holder says that it lacks segments. `recover` names the sealed copy if it lacks values.

**Tests.** `TestABlindHolderIsNotSeatedBesideOneThatMayLackSegments` and `TestAHolderDoesNotGiveWayToABlindOneWhileAnotherFetchesSegments` both failed before.
