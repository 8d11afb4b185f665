# A deploy discarded a Go source's bookmark without asking

**Found by** an independent tester (a model), on connectors and custom kinds, as a lead.

**How it showed.** A custom source with a bookmark and no saved state was given another type of state, or removed. The deploy listed nothing, and the source began again.

**Cause.** The bookmark goes with the component's account, but only state and timers were listed.

**Fix.** The deploy lists "its bookmark" and asks, for a custom kind. An `mqtt_in` has state, and so asks already; a sensor's bookmark only serves to report gaps.

**Cost.** None.

**Test.** `TestADeployAsksBeforeItDiscardsACustomSourcesBookmark`, which failed before.
