# Keys from -0.0 started afresh after the upgrade from format 1 (open for ties)

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** A fold with `key = value` had counted -0.0 twice on `1453994`, and one with `key = fixed(value, 1)` had counted 21.25 twice. After the upgrade each next count was 1.

**Cause.** Format 2 took the sign off zero, and made `fixed` round halves away from zero, as `round` does. Both change the text of a key.

**Fix.** No value can reach a key such as `-0` or `-0.0` any more. Where a built-in kind's key is a float or a call of `fixed`, its first call in an epoch gives that key's state, timer and window to 0, unless 0 has its own.
That is an ordinary step, so the ledger is unchanged, and Bodies that were upgraded long ago are mended too.

**Ties are not moved.** `21.2` is still reached by 21.2 and keeps all that it had. The manual of `e2db8f3` gives 21.25 to `21.3`, and the changelog has that as an upgrade step.
If a program of format 1 uses `fixed`, the raise to version 4 reports each component that has numbers for keys (`TestTheUpgradeReportsKeysThatFixedHasMade`).

**Why no design can move them.** Take two runs of the first release, with a fold that counts by `fixed(value, 1)`. One gets 21.25 twice, and the other 21.2 twice. Values that have been taken are not kept, so both store just a count of 2 under `21.2`.
After the upgrade each gets 21.25, whose key is `21.3` by every later manual. The count of that key's readings is then 3 in the first run and 1 in the second. Only the old rounding gives both the same answer, and the second row says why that cannot stay.

| Option | Why not |
|---|---|
| Move the state to the new key | `21.2` also holds the readings of 21.2, and nothing tells which part is whose. |
| Keep the old rounding in keys of format 1 programs | Bodies that have since run on format 2 have the same stored program and the new keys, and would be orphaned in their turn. The key would disagree with `fixed` in the same block. |
| Let a tie use the lower key while the upper one has no state | Its key would change unseen with the first reading of 21.3. |
| Refuse the upgrade | Leaves no way forward but discarding every key. |

**What is left.** Two states cannot be merged, so if 0 has one, the signed key stays beside it. So does a signed zero within a longer key, where it may be the user's own text, or in a kind written in Go. No state is deleted.
The raise to version 4 reports such keys once, in `errors`, if the program is still that of format 1. It names up to 20 for each component, and counts the rest. The report points to `bodyline show`
for the state, since the leader does not know its type. For that the leader reads all the state of such a Body once, on its loop. Other Bodies are not searched: most never had format 1, and their keys
can only be the owner's own text.

**Cost.** Such a component takes one more step in an epoch, unless its start shows that it has no such key.

**Test.** `TestStateUnderASignedZeroGoesToZero`, which failed before. `TestTheUpgradeReportsTheSignedZerosThatCannotBeMoved` covers the report.
`TestATieThatTheFirstReleaseRoundedDownKeepsItsState` is marked.

What is left comes only from data that an earlier release wrote, so [the changelog](../../CHANGELOG.md#upgrading-to-version-6) has the step. Its marked test was deleted for a while, and is back, since nothing else showed the tie.
