# A small step of the calendars made a later timer early across a restart of all

**Found by** the project's own reasoning, and shown on real hosts by an independent reviewer (a model).

**How it showed.** Three hosts' calendars are put forward by 1.5 s. A `delay` of 10 s then begins, and all hosts restart. It took 8.6 to 8.9 s in 19 of 21 runs, also with a plan after the step, and over 10 s in all 18 without a step.
Of the other two, both on overloaded cores, one took 10.0 s and one 6.5 s. That one was not explained, and the machine's own calendar was not watched in it.

**Cause.** A member noticed only jumps of over 2 s (`WatchWall`). So the Body stayed behind its calendars, and the leader's next plan [recorded no lag](lag-then-restart-early-timer.md).
A restart of all goes by the calendars, and counted the difference as time off.

**Fix.** A member greets the others when its calendar has moved by over 100 ms, and the leader makes a plan when the lag has grown by as much. The same `delay` now takes 10.1 s.

**What lost.** Counting such a nudge as a jump. A jump says that a calendar has been set, which changes how a later outage is counted, and makes a lone calendar insist for another 10 minutes.

**Cost.** A plan for each gain of 100 ms, so at most 20 before the time takes a step.
If the calendars are put back again, a wait across the restart is that much late.

**A second fix.** Up to 0.2 s and a message's delay could still go unrecorded, and a timer was then that much early. No threshold removes that, since calendars are compared over the network.
A margin does: each restart of all now counts as 0.6 s shorter (`timing.OutageMargin`), and never as less than nothing. The plan carries the margin, so old logs keep their meaning.
A wait across such a restart is up to 0.6 s late. A greeting that takes over 0.4 s can still hide more than the margin.

**Test.** `TestARestartOfAllDoesNotCountASmallStepOfTheCalendars` and `TestASmallStepOfTheCalendarsIsSaved`, which failed before, and `TestAPauseIsNoNudgeAndNudgesAddUpToAJump`.

**A third fix.** An `expiry` now [leaves the margin out](two-cold-starts-age-timers.md#expiry), so it can come up to 0.6 s early, and no longer late. `TestAnOutputsExpiryCountsTheWholeOfARestart` failed before on a real host.

**A fourth fix.** The value of a wait that spanned the restart still took the margin into its birth, and was that much younger. The end of a wait is no longer exempt in `Clock.Earliest`. The wait itself stays late by [each restart's margin](timer-between-two-outages.md), as it must.
`TestARestartOfAllAgesAValueByItsWholeLength` failed before. It had asked the timers' own reckoning to drop the margin, and now asks the one that an `expiry` goes by.
