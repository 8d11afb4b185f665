# `Close` went on calling `Handle`, and then saved no acknowledgement

**Found by** an independent tester (a model), on the fixes to clients.

**How it showed.** With a slow `Handle`, `Close` ran seconds past its deadline, and about 1,000 handled values came again.

**Cause.** `Handle` was called for a whole chunk whatever happened.

**Fix.** The calls stop at the receiver's end, and those that were made are acknowledged.

**Cost.** One look at a channel for each value.

**Test.** `TestAnEndedReceiverCallsHandleNoMore`.
