# After an upgrade, shared hosts stopped standing in for Bodies that needed them

**Found by** an independent tester (a model), as a lead.

**How it showed.** Two upgraded hosts stood in for a later Body. One lost its replica, the Body shrank to one holder, and then both declined for good. And on a host whose folder had been copied, the owner's own Body became a guest.

**Cause.** The consent that an upgrade keeps was tied to one replica. Where the order of Bodies was unknown, all that the host had joined counted as later.

**Fix.** A host that held a Body at the upgrade stands in whenever that has fewer than three members with `storage`. Where the order is unknown, and the host founded no Body, none becomes a guest. Their commands are still confined.

**Cost.** On such a host a tenant keeps the stand-in that it had before the upgrade. A host of unknown order that founded one Body and joined its owner's still takes that for a guest; `offer --add storage` mends it.

**Test.** `TestAnUpgradedHostKeepsALaterBodysCopyUntilItIsRelieved` and `TestAnUpgradeTakesNoStandInFromABodyThatMayBeTheOwners`, which failed before.
