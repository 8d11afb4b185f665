# Keys made by `fixed`, or from -0.0, start afresh after the upgrade from format 1 (open)

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** A fold with `key = fixed(value, 1)` had counted 21.25 twice on `1453994`. After the upgrade the next count was 1, under `21.3`, and `21.2` kept its 2.

**Cause.** Format 2 made `fixed` round halves away from zero, as `round` does, and took the sign off zero. Both change the text of a key.

**What was tried.** Each of these fell to a counter-example on paper.

| Option | Why not |
|---|---|
| Move the state to the new key | `21.2` also holds the readings of 21.2, and nothing tells which part is whose. |
| Keep the old rounding in keys of format 1 programs | Bodies that have since run on format 2 have the same stored program and the new keys, and would be orphaned in their turn. The key would disagree with `fixed` in the same block, and the next deploy would meet the same change. -0.0 no longer gets past an input. |
| Refuse the upgrade | Leaves no way forward but discarding every key, where only ties are affected. |

No state is deleted. Only readings that lie exactly between two keys, or are -0.0, go to the neighbouring key from the upgrade on.
The manual of `e2db8f3` promises the new rounding, so the changelog has the change as an upgrade step.
State under -0.0 could be moved to 0 where that key has none; that has not been built, and two such keys cannot be merged.

**Test.** `TestAKeyThatFormat1RoundedFindsItsState`, marked as a known bug.
