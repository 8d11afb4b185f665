# An upgraded `mqtt_in` lost its session at a rename or recovery

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** An input from `e2db8f3` was renamed, or its Body recovered, before it had connected under the new version. Of 1 to 6 the output had 1, 2 and 6, and `errors` blamed a restart of the broker.

**Cause.** Format 2 named the session after the Body and the component, and its bookmark has neither. The input filled in the present ones.

**First fix.** For such a bookmark the host searched the Body's history at each connection, and took back the renames and the recovery that it found.
The history keeps 1,000 records and begins at a recovery, so a rename or recovery that another recovery followed still lost the session.

**Fix.** The record that raises a Body to version 4 notes each source's first Body and name in its account, and so does the recovery of an older Body. The account follows
renames and recoveries, as the bookmark does. The history is read only that once, for what format 3 did.

**What lost.** Noting the name at the rules record would change how stored records are replayed. Trying each likely name at the broker could take another input's session, or a stale one.

**Cost.** Two short strings for each source that had a bookmark. A name that format 3 had already lost cannot be found again, and that loss of the session is reported.

**Test.** `TestASourcesFirstNameOutlivesRenamesAndRecoveries`, `TestOnlyRenamesAndRecoveriesOfFormat3AreUndone` and `TestASessionOfFormat2OutlivesARenameAndARecovery`.
