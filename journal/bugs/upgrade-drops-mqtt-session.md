# An upgraded `mqtt_in` lost its session at a rename or recovery (open for both in a row)

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An input from `e2db8f3` was renamed, or its Body recovered, before it had connected under the new version. Of 1 to 6 the output had 1, 2 and 6, and `errors` blamed a restart of the broker.

**Cause.** Format 2 named the session after the Body and the component, and its bookmark has neither. The input filled in the present ones.

**Fix.** For such a bookmark the host reads the Body's history, and takes back the renames and the recovery that format 3 has recorded.

**What lost.** Noting the name at the rules record would change how stored records are replayed. Trying each likely name at the broker could take another input's session, or a stale one.
A recovery could carry the name only by a new stored field, or by rewriting a bookmark, which the ledger does not read.

**Cost.** One question to the leader, until the input has first connected. The history keeps 1,000 records and begins at a recovery, so a session is still lost, with that report,
if the input has not connected between a rename and the 1,000th record after it, or between a rename or recovery and a later recovery.

**Test.** `TestASessionOfFormat2OutlivesARenameAndARecovery`, which failed before, and `TestOnlyRenamesAndRecoveriesSinceTheUpgradeAreUndone`.
`TestASourcesFirstNameOutlivesARenameAndThenARecovery` is marked to fail.
