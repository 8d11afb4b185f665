# Two edits go worse for a block that reads variables (open)

**Found by** an independent tester (a model), who made the same edits with constants and with variables.

**How they show.** A `map` with `to = value > limit` feeds a gate's `by`. A deploy changes that to `value > limit - 5`, and the gate keeps the old result until the map's source next emits. The deploy does not say so.
With constants the gate gets the new result at once.

Values wait for a block whose host is away. A deploy that changes which variables the block reads, or renames one, can only discard them. It asks first. With all hosts up and a value each millisecond, ten such deploys neither asked nor lost any.

**Cause.** Both come from the component before the block. It has state, so no present value passes through it. And the block reads from it a record with a field for each variable, so the edit replaces the block's connection or changes its type.

**Fix.** Not attempted. The first needs `handover` to relay through a kept component with `Copies`. The second needs queued values to move to the new connection, with the present value of each variable that they lack.

**Test.** `TestAGateFollowsAnEditOfABlockThatReadsVariables` and `TestValuesThatWaitForABlockStayWhenItBeginsToReadAVariable` are marked.
