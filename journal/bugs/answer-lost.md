# An answer that was under way at an edit, a move or a pause vanished

**Found by** three independent testers (models), on effects, live edits and recorded runs.

**How it showed.** A `request` was edited while its server worked on value 2. The server answered 1, 2 and 3, and the output had 1 and 3. `errors` and `losses`
were empty. Under pauses and edits, 1 to 2% of the answers went.

**Cause.** The end of the tenure made a doubt, and refused the `Ack` that had the answer. The host then cleared the doubt with a `Settle`, which carries no
results, and so removed the only trace.

**Fix.** On a living host the tenure is left [closing](../effects.md#closing), and its `Ack` counts. A host that was lost sends one late `Ack`, which clears its
doubts and puts each answer whole in `errors` in the same record.

**What failed.** Emitting a late answer was weighed. A successor's answers may be out by then, so an old reading could follow a new one.

**Cost.** One more commit when a tenure ends. A late answer fails `health` until it is dismissed, even if nothing reads that effect.

**Test.** `TestABusyEffectKeepsOrderAndAnswersThroughEditsMovesAndRestarts` on real hosts, which failed before, and
`TestAClosingTenureThatIsLostLeavesDoubtsWhichOnlyItsHostSettles`.
