# `up` failed once its first host had been removed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After `remove host1`, `up PROGRAM` and `up --hosts 6` said "this host has been removed".

**Cause.** It deployed and invited through the first folder, member or not.

**Fix.** It uses the member with the newest view, since one that was removed while stopped does not know so.

**Cost.** None.

**Test.** `TestUpGoesOnWithoutItsFirstHost`, which failed before.
