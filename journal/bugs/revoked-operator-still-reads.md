# A revoked operator still read the home

**Found by** an independent tester (a model), who played a household and its co-op.

**How it showed.** An admitted operator ran `coop backup` with a key of its own. After `token revoke operator`, that key still opened the sealed copy, with values that were saved afterwards, and the scheduled backups went on to the operator's place.

**Cause.** Tokens, invites and MQTT users record their issuer and end with it. Backup keys recorded nothing.

**Fix.** From version 7, a record that can carry keys names who adds them, and the view keeps that for each key. The judge ends a key with its token, in the same record, so the next entry is sealed under a new key. A schedule that is left without a key ends.

| Question | Answer |
|---|---|
| An issuer for each key, or for the schedule? | For each key, and the first one stays. `backup now` gives the whole schedule again, which would have made the operator's key the household's. |
| Does a key end with the member that added it? | No. `enrol` runs on a host, and the removal of that host after its death would take the household's only key. `remove` names such keys, since a thief may have added one. |
| A request that was made before the revocation and saved after it? | Settings are written whole, so any of them could bring the key back. A record that means to add no key says so with an empty issuer, and the judge refuses it if it has a new one. |
| Keys from before version 7, or from before a recovery? | Their origin is unknown, so they stay, and the revocation of an owner's token names them. |

**Tests.** `TestARevokedOperatorsKeyOpensNothingThatIsSavedAfterwards`, `TestTheHouseholdsKeyOutlastsTheHostThatAddedIt` and `TestABackupKeyEndsOnlyWithTheTokenThatFirstAddedIt`.
