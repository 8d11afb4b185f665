# A gate kept the old result of an edited block that reads variables

**Found by** an independent tester (a model), who made the same edits with constants and with variables.

**How it showed.** A `map` with `to = value > limit` fed a gate's `by`. A deploy changed that to `value > limit - 5`, and the gate stayed shut until the map's source next emitted. The deploy did not say so. With constants it opened at once.

**Cause.** The component before the block has state, and present values passed only through a kept component without any.

**Fix.** That state only copies variables, so the component is run on present values too, if it has one source. The block so sees the variables as they are at the deploy, as a new block does.

**Test.** `TestPresentValuesPassABlockThatReadsVariables`, which failed before.
