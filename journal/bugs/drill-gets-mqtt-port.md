# After a recovery, a survivor's MQTT port served an old drill

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A backup had once been restored on one of the home's hosts, for practice. That host was later the survivor of `recover --yes`. In about half of the homes, its port acknowledged all of 10 messages, and none reached the released Body.

**Cause.** A port is pinned to a Body. When that Body was gone, the host guessed its heir from ancestry, and took the first descendant in the order of identities. A drill is a descendant too.

**Fix.** The succession moves the pins, as it does the secrets and folders, since it knows the heir. A pin that a recovery by `776ca872` left behind still moves, but only if there is just one descendant.

**What failed at first.** In `f747e70b`, a damaged list of ports kept the recovery from finishing, and so the host from starting. An independent tester (a model) found that, and `TestADamagedListOfPortsHoldsUpNoRecovery` shows it.

**Cost.** None.

**Test.** `TestAnOldDrillDoesNotGetTheSurvivorsMQTTPort`, which failed before. It has six drills, so the old guess would be right in one run of seven.
