# `remove` could stop a Body for good

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two ways, and neither needed more than one command.

1. The only holder was removed while its standby was dead. It stayed retiring, so it got no work and could invite nobody. Every send was refused, and only `recover` went on.
2. A hub was removed from among three members that only dial out. They became the holders through its relay, and then could not reach each other.

**Cause.** A retirement cannot be undone, and its check counted members without asking whether they ran or could be reached.

**Fix.** A retiring leader takes the work while no other member is in touch, and may then invite. A stolen device gains nothing by that, since it would already be writing the log.
`remove` refuses a member without which most of the others would not meet, by the links that `status` knows.

**What failed.** At first it asked only whether another member had an address. A second tester put the others behind NAT, and removed two hubs at once, so [the leader now checks](dead-hub-stays.md).

**What lost.** Refusing the first case too would leave the same trap for an heir that dies during the handover. The checks come before the record is written, since the ledger must judge stored records as it did.

**Cost.** A hub must be replaced by a member that listens, before it is removed.

**Test.** `TestARetiringHolderWorksAndInvitesWhileNobodyElseCan` and `TestTheLastMemberWithAnAddressIsNotRemovedFromBetweenOthers`, which failed before.
