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

## A wait that ends on the wrong date

A wait that began before the outage, and ended before the date was set, gave a value whose age started at that end. So did a timer that an old value started in a `watchdog` or a `script`.

Commit `ddd5c85c` gave every wait from before an outage a birth from before it. But such a birth has expired while no calendar has shown the outage's length. On boards without a time service, a flicker of two seconds then expired the action that shuts a valve an hour later, so it was undone.
An independent reviewer (a model) tried holding the action until the date comes, but the valve stays open if none does. We then took the whole case for a limit. That reviewer noted that it is none once the date has come, since the Body then knows that an action which still waits is hours old.

**Fix.** Two facts had shared one field: which side of the outage a time is from, and whether the value existed during it. From version 6, the end of such a wait keeps the epoch that planned it, and also records the run in which it came (`Noted.Run`).
What the calendars show of the outage then counts toward its age, and doubt does not. If a further outage follows, the value has waited through that like any other.

A later wait or an answer keeps both facts. That wait counts from when the first one ended, as it does behind any late timer, so a valve that opens late is not shut at once.
A timer that is set by a call which sees a time from before the outage counts as set then, and so follows the date.

Commit `c566480f` made an exception: a later wait forgot the outage if the value could also have gone elsewhere, since that wait may shut the valve which the value has opened.
An independent tester (a model) objected that one bare `output` then let an old unlock through. A program already says which action must happen however late, by giving it no `expiry`, and the same valve's action expires on boards that know their date. So the exception is gone, with its search of the graph.

Three more faults of the kind showed on the way.

| Fault | Now |
|---|---|
| The next value of a `delay`, and a wait that its variable had moved, left late by the outage, since their timers were set again on the wrong date. | Those timers follow the date. |
| The turns of a spaced `delay` counted as fresh once the date was set. | Each is born a spacing after the last, and the spacing is kept. |
| An `mqtt_out`'s command that was queued for an absent client on the wrong date had its deadline moved by the step. | The deadline keeps the epoch of the birth. |

A second time beside the birth was weighed, with the age going by the earlier of the two. It takes 16 bytes of each origin where this takes 8, and every reader of a birth would have to know of it.

**While no date has come.** Every clock and file then reads the same after a flicker as after three hours, so we carried such an action out, and called that a limit. A review (by a model) noted that the doubt itself is known, and that everywhere else a doubtful age counts as old.
The exemption is gone, and the action expires with a report. On boards that never get a date, a flicker so expires every action with an `expiry` whose wait spans it. A valve needs none.

**Tests.** `TestACopyAgesThroughAnOutageThatShowsOnlyLater`, `TestAValueWithALaterTurnAgesThroughAnOutageThatShowsOnlyLater`, `TestAValueAgesThroughAnOutageBehindAnyWait` and those of an overtaken and a delayed value in `runner/expiry_outage_test.go` failed before.
`TestAWaitThroughAnUntimedOutageEndsButLeavesItsAgeInDoubt` failed before that, and replaces a test that had demanded the exemption.
`TestAValveThatAWaitOpenedOnTheWrongDateIsShutOnceTheDateIsSet` demanded the exception. `TestAValveThatAWaitOpenedOnTheWrongDateStaysOpenForItsWholeWait` and `TestOnlyAnActionWithAnExpiryIsDroppedBehindAWaitThatEndedOnTheWrongDate` replace it.
`TestAWaitFromBeforeAnOutageAgesThroughItThoughItEndsBeforeTheDateIsSet`, `TestWhatATimerGivesOnTheWrongDateAgesThroughTheOutage` and `TestACommandThatWasQueuedOnTheWrongDateExpiresOnceThatIsSet` failed before the last fix.
