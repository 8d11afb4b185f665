# After a device's outage, its ON and OFF arrived sorted

**Found by** an independent tester (a model), on home automations with real brokers.

**How it showed.** The shipped `window-heating` decided off, auto, off while the heating's broker was away. The heating then heard off, off, auto, and
ran with the window open.

**Cause.** `from = [airing, airing.ended]` is two connections. The effect was unplaced, so values waited on those, and nothing recorded which came
first. A unit emptied one inlet before the next.

**Fix.** Every waiting value carries an origin, in steps and on disk, and a unit takes the earliest. It first makes sure that nothing earlier is on
its way: here by looking upstream, and elsewhere by asking the leader. [Order](../order.md) has the design and what it cost.

**Cost.** Values that were already waiting at the upgrade have no origins. They go by the time of their chunk, which the disk has blurred by up to a
second.

**Test.** `TestTwoPortsKeepTheirOrderThroughAnOutageOfTheirReader`, which gave 1 2 3 0 0 before, and
`TestValuesOfTwoSourcesThatWaitedAreTakenOldestFirst`, which failed too.
