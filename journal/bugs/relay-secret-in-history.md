# A watcher could read the relay's secret

**Found by** an independent tester (a model), and by a test of the shared host.

**How it showed.** `history` gave the text of each settings record, with the secret from which a home's passes are made. A watcher could have used up the home's share of a relay.

**Cause.** The secret was a setting, and settings are in the chain, whose exact text any watcher gets in order to verify it.

**Fix.** The secret travels beside the record, as a deploy's program does. Withholding the record would have broken the verification.

**Test.** `TestOneBodysRelayOpensNothingElseOfASharedHost`.
