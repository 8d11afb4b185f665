# `expiry` forgot an outage if the value had passed a component since

**Found by** an independent tester (a model). `776ca872` has it too.

**How it showed.** A command waited for a laptop through a power cut of three hours. Every host started with the time of its shutdown, and the command passed the laptop's `map`.
The calendars were then set right, and only after that did the lock's host start. It unlocked the door despite `expiry = "10m"`.

**Cause.** A step of the clock moves what was saved since the outage, so that ages keep their lengths. A copy [keeps its original's place in the order](outages-reorder-paths.md), but its age went by the epoch in which it was saved, and so moved by the three hours.

**Fix.** A copy's age now moves as its original's does, unless it was taken from a later present, as a clock's is (`Origin.Corrected`).

**Cost.** None. Nothing new is stored.

**What is left.** An origin has one first epoch, which is that of its turn. The answer of a `request`, and a value that a newer one has overtaken on the way to a meeting, have a turn after the outage and an age from before it.
If they are saved before the calendars are set, the outage still does not count for them. Giving them the old epoch would move them in the order, so it takes a second epoch in each origin. That was argued, and not built.

**Tests.** `TestACopyAgesThroughAnOutageThatShowsOnlyLater` failed before. `TestAValueWithALaterTurnAgesThroughAnOutageThatShowsOnlyLater` is marked to fail.
