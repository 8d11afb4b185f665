# After an upgrade, shared hosts stopped standing in for Bodies that needed them

**Found by** an independent tester (a model), as a lead.

**How it showed.** Two upgraded hosts stood in for a later Body. One lost its replica, the Body shrank to one holder, and then both declined for good. And on a host whose folder had been copied, the owner's own Body became a guest.

**Cause.** The consent that an upgrade keeps was tied to one replica. Where the order of Bodies was unknown, all that the host had joined counted as later.

**Fix.** A host that held a Body at the upgrade stands in whenever that has fewer than three members with `storage`. Where the order is unknown, and the host founded no Body, none becomes a guest. Their commands are still confined.

**Cost.** On such a host a tenant keeps the stand-in that it had before the upgrade.

**A limit.** A host of unknown order that joined its owner's Body, and then founded another, takes the owner's for a guest. Unless it holds that Body then, it declines to later.
No design can tell the two runs apart. In the first, the host joins Body X and then founds Y, and in the second it founds Y and then joins X, a tenant's.
The older release stored the order only in its folders' births, which a copy replaces, so both leave the same files. X must have a stand-in in the first run, and must not in the second. X's history dates the join, but a tenant writes its own history. To make neither a guest would let that tenant [put its data there](upgraded-host-stands-in.md), unseen.
The present mistake shows in `status` once it costs a holder, and `offer --add storage` mends it.

**Test.** `TestAnUpgradedHostKeepsALaterBodysCopyUntilItIsRelieved` and `TestAnUpgradeTakesNoStandInFromABodyThatMayBeTheOwners`, which failed before. `TestAnUpgradedCopyPutsTheBodyThatItFoundedFirst` plays both runs of the limit.
