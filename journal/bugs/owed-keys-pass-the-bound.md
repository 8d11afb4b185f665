# Keys did not count toward the bound on owed values

**Found by** an independent tester (a model), on the fixes.

**How it showed.** With 4,500 long keys, 64 deploys for a host that was off took a holder to 3.5 GiB, and caused six elections.

**Cause.** The bound counted only the states.

**Fix.** It counts the pictures as they are stored, and is 4 MiB.

**Cost.** With that much keyed state, only the first few deploys leave debts.

**Test.** `TestKeysCountTowardTheBoundOnPictures`.
