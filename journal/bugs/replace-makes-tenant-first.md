# `coop replace` made any Body the new host's first

**Found by** an independent tester (a model), on real hosts.

**How it showed.** After a hub in six Bodies was replaced, a tenant's command read the owner's secret, and the owner's Body was a guest. Where the hub had stood in for that Body, the new host declined to hold, and `replace` failed on every run.

**Cause.** `replace` joins many Bodies at once, and a host took whichever came first for its own.

**Fix.** A host reports each Body's rank with its consent, and `replace` gives that to the join. Secrets that were set for the first Body wait for that one. If the old host never reported, no Body is first, and the new host stands in where the old one held.

Joining the first Body ahead of the others lost: it may be unreached, or not selected.

**Cost.** If `coop` never reached the old host, the new one's operator must allow the owner's Body what it uses.

**Test.** `TestAReplacementKeepsEachBodysRank`, which failed before.
