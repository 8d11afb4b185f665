# `expiry` forgot an outage if the value had passed a component since

**Found by** an independent tester (a model). `776ca872` has it too.

**How it showed.** A command waited for a laptop through a power cut of three hours. Every host started with the time of its shutdown, and the command passed the laptop's `map`.
The calendars were then set right, and only after that did the lock's host start. It unlocked the door despite `expiry = "10m"`.

**Cause.** A step of the clock moves what was saved since the outage, so that ages keep their lengths. A copy [keeps its original's place in the order](outages-reorder-paths.md), but its age went by the epoch in which it was saved, and so moved by the three hours.

**Fix.** A copy's age now moves as its original's does, unless it was taken from a later present, as a clock's is (`Origin.Corrected`).

**Values with a later turn.** An origin had one first epoch, that of its turn. The answer of a `request`, a value that was overtaken on the way to a meeting, and one that began a `delay`, `debounce` or `rate_limit` after the outage all have a later turn, and so still forgot it.
Giving them the old epoch would move them in the order. So in a program of version 5 an origin can have a second one, for its age (`Origin.Birth`). An answer, a timer and a delayed value keep that birth as it was first noted.

**Cost.** Each origin takes 16 bytes more in memory. Only those from before an outage take more in the log. Such actions now also expire while no calendar has shown how long the outage was.

**Other waits.** Another independent tester (a model) showed that `held`, `sequence` and `window` forgot the outage too, and so did a wait that its variable moved.
Their timers now get a birth if they count from before the outage, and a moved timer keeps its age.
They still carry on no lateness, so a `held` that a late timer starts speaks of the present. A `window` expires as a whole if its first value is that old.

A wait that its variable ended at once still forgot the outage, since the change's call had one age for all that it emitted. `ca8f14e6` left such a wait to its timer.
An independent tester (a model) showed that an old ON then followed a newer OFF, after any restart of all hosts. That is worse, so it was undone. `TestWaitsThatOneVariableEndsKeepTheirOrderAfterAnOutage` guards the order.

That tester also showed that a wait which an old value starts on the wrong date ended late by the outage, since only its age followed the step of the clock. Its action used to be carried out that late behind a `held`, `sequence` or `window`.

**Births.** The fields above have since given way to [one birth](../births.md), which `held`, `sequence` and `window` carry on like any other wait. Each value that a call emits can have its own, so a wait that its variable ends keeps the outage.
A wait that counts from its value's own time now follows that time when the date is set. `TestAWaitThatAnOldValueStartsOnAWrongDateCountsTheOutage` and two cases of `TestAValueAgesThroughAnOutageBehindAnyWait` failed before.

**What no design can mend.** A wait that began before the outage, and ends before the date is set, gives a value whose age starts at that end. The outage then does not count for it.
Commit `ddd5c85c` gave every wait from before an outage a birth, and passed the marked test. But on boards without a time service, a flicker of two seconds then expired the action that shuts a valve an hour later. So it was undone.
No rule serves both cases. Until a date comes, every clock and file reads the same after a flicker as after three hours, and the date may never come.

The same goes for a timer that an old value starts in a `watchdog` or a `script`. [The promises](../../docs/promises.md#what-a-body-cannot-know) state this limit, for actions that are carried out before the date comes.
An independent reviewer (a model) tried holding such an action until then, but the valve stays open if no date comes.

**Still open.** Once the date has come, the Body knows that an action which still waits is hours old, and carries it out all the same.
We first took that for a limit too, since the wait's result may by then have opened a valve and started the wait that shuts it. That reviewer noted that this is a reason for a choice, and no proof: where nothing else has followed from the wait, counting the outage does no harm.
`TestAWaitFromBeforeAnOutageAgesThroughItThoughItEndsBeforeTheDateIsSet` is marked to fail.

**Tests.** `TestACopyAgesThroughAnOutageThatShowsOnlyLater`, `TestAValueWithALaterTurnAgesThroughAnOutageThatShowsOnlyLater`, `TestAValueAgesThroughAnOutageBehindAnyWait` and those of an overtaken and a delayed value in `runner/expiry_outage_test.go` failed before.
`TestAValveIsShutAfterAFlickerOnBoardsWithoutATimeService` and `TestAValveThatAWaitOpenedOnTheWrongDateIsShutOnceTheDateIsSet` guard the two sides of that limit.
