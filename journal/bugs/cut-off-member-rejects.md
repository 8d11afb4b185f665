# A cut-off member gave final refusals for what was added meanwhile

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** While a member was cut off, a deploy added an output and a hook token was issued. There, `recv --watch` said that no such component exists, and the good webhook got 401, so its device gave the value up.

**Cause.** Both were looked up in the member's own old copy.

**Fix.** A watcher or tap asks the leader before it looks for the name. An unknown token gets 503 if its issuer is a member of a Body that has no majority here.

**Cost.** One more round trip to open a watcher. A revoked token gets 503 too at such a member. A token from a member that joined during the cut still gets 401.

**Test.** `TestACutOffMemberDeniesNothingThatMayBeNew`, which failed before.
