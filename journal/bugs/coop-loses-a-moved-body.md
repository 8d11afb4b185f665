# `coop` lost a Body whose members had all changed

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A Body whose members had all changed was lost.

**Cause.** Only known members could speak for it.

**Fix.** A host shows its signed admission, as it does to a member that missed its join.

**What failed.** Believing any host that `coop add` names was not built: one household's host could then pass for another's Body while that is off.

**Cost.** None known.

**Test.** `TestABodyIsFoundAfterAllItsMembersHaveChanged`.
