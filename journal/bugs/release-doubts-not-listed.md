# The actions that `release` put in doubt were not listed while their effect could not run

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** "Released, with 3 actions in doubt" was followed by "Nothing is lost or in doubt", and `settle` refused them.

**Cause.** The release only marked the outbox. The effect's host made each doubt as it claimed the value.

**Fix.** The release record makes the first 1,000 doubts itself.

**Cost.** The rest still wait for the effect, since one record must not copy a backlog of any size.

**Test.** `TestALaterDeployIsHeldAndItsPresentValueEndsInDoubt`, whose last check is for this.
