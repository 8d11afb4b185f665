# A small step of the calendars makes a later timer early across a restart of all (open)

**Found by** the project's own reasoning, and shown on real hosts by an independent reviewer (a model).

**How it shows.** Three hosts' calendars are put forward by 1.5 s. A `delay` of 10 s then begins, and all hosts restart. It took 8.6 to 8.9 s in 19 of 21 runs, also with a plan after the step, and over 10 s in all 18 without a step.
Of the other two, both on overloaded cores, one took 10.0 s and one 6.5 s. That one was not explained, and the machine's own calendar was not watched in it.

**Cause.** A member notices only jumps of over 2 s (`WatchWall`). So the Body stays behind its calendars, and the leader's next plan [records no lag](lag-then-restart-early-timer.md).
A restart of all goes by the calendars, and counts the difference as time off.

**Fix.** Not attempted. Members would have to announce small steps, and each would cost a plan.

**Test.** `TestARestartOfAllDoesNotCountASmallStepOfTheCalendars`, marked as a known bug.
