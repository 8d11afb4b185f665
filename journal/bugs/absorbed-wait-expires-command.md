# A command that made its turn was dropped as expired

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it shows.** ON and OFF enter a `rate_limit` with `excess = "latest"`, or a `delay` with `spacing`, of 12 s. OFF first waits 5 s for a leader, and is still emitted at 12 s. An output with an `expiry` of 3 s drops it, with a report, so the lamp stays on.

**Cause.** Those kinds pass on a value's lateness even if their planned wait has absorbed it. Since `bc5d8829`, [a message's wait at its host](broker-outage-keeps-old-command.md) is such lateness.

**Why that change stays.** Without it, an old UNLOCK is carried out unreported, which is worse.

**Fix.** A value leaves with the earlier of its turn and [its birth](../births.md) plus the whole period or spacing. One that would have waited anyway is so new, and one from before that period stays old.

**Test.** `TestATurnAbsorbsOnlyTheLatenessOfACommandThatWouldHaveWaitedForIt` failed before.
