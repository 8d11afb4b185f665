# A removed member and the blind holder could forge its log

**Found by** a review of [the seals](../seals.md) (by a model), and shown in the simulator.

**How it showed.** A leader took a view, passed on by the blind holder, that a removed laptop could have sealed and that listed that laptop again. A holder at home would have fetched forged entries likewise.

**Cause.** Only the members' passes showed that an envelope was the home's, and a removed member has them all.

**Fix.** [Countersigns](../countersigns.md), from version 7.

**Tests.** `TestARemovedMemberCannotSealAViewForTheBlindHolderToPassOn` was marked to fail. `TestAFetchTakesNoEntryThatARemovedMemberCouldHaveSealed` fails if a fetch requires no countersign.
