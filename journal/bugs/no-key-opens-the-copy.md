# No key opened the sealed copy, and every report said ok

**Found by** an independent tester (a model), who played a household and its co-op.

**How it showed.** After `enrol` and `set backup-key none`, which an error of `enrol` suggested, only the members at home could open the co-op's copy. It was then useless in the one case that it is for.

**Cause.** Nothing looked at the keys as a whole. The setting and the schedule each had some, and each could be emptied alone.

**Fix.** Every request that carries keys goes through `saveWithKeys`, which refuses to take the last one from a Body with a blind holder, and says how to replace it. A revocation never waits, so it can still take the last key. The trouble `backup` then stands until there is another, and the alerts carry it.

The trouble begins with version 7. Before that, a host is on trial, and a new kind of trouble would have sent every home without a key back to the old release.

**Tests.** `TestTheLastKeyToTheSealedCopyCanOnlyBeReplaced` and `TestARevocationThatTakesTheLastKeyRaisesATrouble`.
