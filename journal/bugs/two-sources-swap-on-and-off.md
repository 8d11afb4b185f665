# ON and OFF swapped behind a component with two sources

**Found by** an independent tester (a model), on the core.

**How it showed.** A `fold` of two inputs emitted 1 to 5 into a `route`, whose ports an output joined. After an outage it gave 1, 3, 5, 2, 4.

**Cause.** The fold may take a newer value before an older one, and each emission had the origin of its cause. A meeting assumes that a stream's origins rise.

**Fix.** On the way to a meeting, a call that is older than the unit's last takes the turn after that one. It keeps its age, for `expiry`. Steps save the last turn, so this holds across plans.

**Cost.** About a dozen bytes in each step, for each such component that it touches.

**Test.** `TestPathsThatMeetKeepTheOrderThatAComponentOfTwoSourcesChose`, which failed before.
