# A host kept the data of a Body that it no longer held

**Found by** an independent tester (a model), on shared hosts.

**How it showed.** A host that was removed, or dropped `storage`, kept 190 MiB for good. One that joined again while stopped kept one more copy each time. A `recover` that was killed left what it had written.

**Cause.** Nothing emptied a retired replica. A share's number was known only from its membership, which was saved after a recovery and deleted before the share.

**Fix.** A member that does not offer storage deletes its replica once a saved view shows that the new holders have confirmed the change (`replica/handback.go`).
A share is noted in `identity/unclaimed` before a recovery fills it, and before its membership goes. Each opening of the store deletes the noted shares, those of Bodies that have removed the host,
and those that never got a log.

**What lost.** Deleting every share that no membership names. An `identity` folder that was restored from an old backup would then cost a Body its only copy.
So an old copy that an earlier version left behind at a second join goes only once the host's view of the same Body shows that replica as replaced.

**Cost.** Two more small writes for each `init` or `recover`. A stand-in that is needed again fetches the whole state.

**Test.** `TestAHolderThatIsLetGoDeletesItsCopy`, `TestACopyThatNoMembershipNamesGoesOnlyOnceItsBodyHasReplacedIt`, `TestAStoppedHostThatForgetsABodyDeletesItsCopy` and `TestARecoveryThatIsKilledLeavesNothing`.
