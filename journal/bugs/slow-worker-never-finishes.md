# A slow worker never finished while plans kept changing

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A worker needed 12 s for a value, and an unrelated phone slept or woke every 10 s. In 80 s the first value was answered six times, and nothing came out.

**Cause.** Each plan has a new runner, which makes the unfinished call again. The process went on with the old call, whose answer nobody took, and then began the same value anew.

**Fix.** The worker outlasts plans, so it remembers its latest call. A call for the same place in the same connection, with the same value and state, waits for that one's outcome. The place keeps two equal values apart, since a worker need not answer both alike.
Handing the old runner's errand to the new one would have covered every kind, but an errand reads its runner's state as it goes.

**Cost.** A worker's last request and answer stay in memory. A call still starts again if its component moves to another host.

**Test.** `TestAWorkersCallOutlastsANewPlan`, which failed before.
