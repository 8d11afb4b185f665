# A new `watchdog` behind a backlog fired at once

**Found by** an independent tester (a model), on the core, by reading. The test confirmed it.

**How it showed.** A heartbeat had waited for an hour at a map. A deploy added a `watchdog` of ten minutes behind that, which fired as soon as the map ran.

**Cause.** A first call did not move its component's clock, so the old value restarted the wait from an hour before the deploy.

**Fix.** A new component's first call that sets a timer moves its clock to the deploy.

**Cost.** Such a component sees values from before its deploy at the time of the deploy.

**Test.** `TestANewWatchdogCountsFromTheDeployThoughOlderValuesReachIt`, which failed before.
