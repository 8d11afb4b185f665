# A removed member keeps its home's admission to the relay

**Found by** a review of this journal (by a model).

**How it shows.** After `remove`, the former member opens a line at the relay with the secret that it had, and is welcomed as a host of that home. It can so use up the home's share.

**Cause.** The operator admits the hash of a pass that every member has, and the relay never hears of a removal.

**Not fixed.** No fix has been built. A home could hand its admission on to a new pass at each removal, but the thief has the old pass too, and could do so first.
So the relay would have to follow the home's list of members, which changes its protocol and what it stores. Until then, the owner [renews the admission by hand](../../docs/relay.md#for-an-owner).

**Test.** `TestARemovedMemberLosesItsHomesRelay` is marked to fail.
