# An unconfirmed member could recover a Body that was alive

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After the founder's removal, `recover --yes` on a stopped, unconfirmed holder took it out of a Body that had a majority in reach.

**Cause.** The command asks the others for their status, and took any error for "nobody is in reach". They refuse an unconfirmed member's key.

**Fix.** Such a refusal stops the command, which says that the Body may be alive.

**Cost.** If that member has no majority either, the owner must recover there, or stop it first.

**Test.** `TestAnUnconfirmedMemberDoesNotRecoverALiveBody`, which failed before.
