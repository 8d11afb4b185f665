# An edit of which variables a block reads could not keep its backlog (open in one form)

**Found by** an independent tester (a model), who made the same edits with constants and with variables.

**How it showed.** Values wait for a block whose host is away. A deploy that changed which variables the block reads, or renamed one, could only discard them. It asked first.
The tests for the fix found worse: adding an *optional* variable passed for a widening, so nobody was asked, and the waiting values saw it as null.

**Cause.** The block reads, from the *pairer* before it, a record with a field for each variable. So the edit replaces the block's connection, or changes its type.

**Fix.** A block that gains or loses its pairer hands its connections to that, or takes them back, with what is queued on them. Where a kept pairer's variables change, the values that it has emitted
are regrouped as they are read, as widened ones are. They keep each variable that stays, by identity and not by name, and get the present value of each that is new. So a deploy takes no longer for a long backlog.

| Option | Why it lost (by reading the code) |
|---|---|
| Placing the pairer only where its block runs, so that values wait in front of it | It needs no conversion. But each change of a variable would then wait for the sleeping host too, and hold up the gates behind it. |
| Filling a new variable with its `start` | Values would be judged by a setting that the family had long since changed. |
| A pairer before every block | It doubles the components, and no block would be fused. |

**Wider types.** At first regrouping did not also widen, so a deploy that changed both the variables and a type still asked. From language 5, a value is regrouped in its old types and then widened, which takes one more pass over it.

**What stays.** The deploy still asks if the added variables take over 64 KiB, or if the block stops reading variables altogether. The pairer then goes, and no stream is left to hold what it has emitted.
Its values cannot go back to their sources' streams, where other readers have passed them. So a fix needs a stream that outlives its program.
Any edit of a block's expressions [now asks](edit-overtakes-waiting-values.md) while values wait for it, so the question is no longer needless. What is left of this bug is that to confirm it discards those values, where otherwise they meet the new block.

**What failed.** In `2a706809` a block kept its pairer, with no variables, if the running program had one. The marked test then passed, as did the runner's other tests of edits.
But one text now gave different programs, depending on what had run before. On a real host, a rollback made a third version instead of restoring the first. The empty pairer stayed for good, even after its block had become an `output`, and the deploy asked for a `migrate` of its state.
Keeping it only while values wait would make that rarer, but the program would then depend on the moment of its deploy, and could differ from its preview. The question that the deploy asks loses nothing, so this was undone.

**Tests.** `TestValuesThatWaitForABlockStayWhenItReadsOtherVariables`, whose nine cases all failed before, `TestRandomEditsOfWhatBlocksReadKeepEveryValueInItsPlace`, and on running hosts `TestABacklogOutlastsEditsOfWhatItsBlockReadsAndALostHost`.
`TestValuesThatWaitForABlockStayWhenBothTheirTypeAndItsVariablesChange` failed before the widening. One case of `TestValuesThatWaitForABlockStayWhenItReadsNoMoreVariables` is marked.
