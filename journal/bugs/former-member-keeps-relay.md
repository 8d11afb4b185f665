# A removed member keeps its home's admission to the relay

**Found by** a review of this journal (by a model).

**How it showed.** After `remove`, the former member opened a line at the relay with the secret that it had, and was welcomed as a host of that home. It could so use up the home's share.

**Cause.** The operator admits the hash of a pass that every member has, and the relay never heard of a removal.

**The fix that was tried** is commit `20d27cbf`. In it, once a Body has removed a member or been recovered, each host tells its relays the members' keys, the *roll*. The relay stores that, serves only the hosts on it, and takes a later one only from those.
Rolls are ordered by the number of recoveries and then by height, so neither a sleeper nor an old Body undoes one. A held Body reports none, since it may be a drill. The roll travels as signals that an older relay passes over, and waits for version 5.

| Option | Why it lost, on paper |
|---|---|
| Naming only the removed keys | The thief has the pass, and makes a new key. |
| A new pass at each removal, admitted by the operator | Every honest removal would cut the home off, and the old pass works until it is revoked. |
| Handing the admission on to a new pass | That needs a secret which is written only after the member has gone, and all earlier ones for a relay that was down. It is no safer. |

**Why it was undone.** An independent tester (a model), on the latest fixes, showed three ways in which plain use shut true members out of the relay.

- A second `relay admit` deleted the roll, and open lines did not repeat it. A host that had been removed while it was off then reported its old roll, which evicted later members.
- Two recoveries of one backup have the same count, so the second Body's rolls were refused as older.
- A host that joined a held, recovered Body was turned away until `release`.

That is worse than a share that only a thief would use up. The relay could mend the first by remembering the roll of each open line, but the others need a better order of rolls, and a way to tell a drill from a recovery.
The design also needed a new admission after a recovery on new machines, and let a thief report a false roll before the removal.

**Still open.** The owner [renews the admission by hand](../../docs/relay.md#for-an-owner). `TestARemovedMemberLosesItsHomesRelay` is marked to fail.
