# After an edit, the next action overtook the one under way

**Found by** an independent tester (a model), on effects.

**How it showed.** A server took 4 s over "open". The block was edited, and "shut" was sent a second later, so the valve ended open.

**Cause.** The successor waited only for the lease, which bounds when an action begins and not when it ends.

**Fix.** The ledger refuses a successor's claims while a tenure is [closing](../effects.md#closing). An action that outlasts its timeout by a second, or 11 s
without one, is given up as in doubt, so that a hung device cannot hold a move up for ever.

**Cost.** An edited effect waits for its last action.

**Test.** `TestALivingHostClosesItsTenureBeforeTheNextClaims`, which fails with the fix taken out. `TestAHungActionHoldsUpItsSuccessorOnlyForItsTimeout` has the
limit.
