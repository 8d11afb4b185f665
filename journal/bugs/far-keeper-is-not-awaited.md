# Restarted hosts guessed the time though a distant member had kept it

**Found by** the simulator's `churn`. Its judge was then changed to excuse the case, which a review of the tests (by a model) pointed out.

**How it showed.** All holders restarted while a member 500 ms away ran on. The new leader took the time from the calendars before that member could tell it. With wrong calendars, timers then move.

**Cause.** The leader waited one second for absent members. A new session takes three round trips, and a wait for the dial.

**Fix.** It also waits until 2.6 s after its own start (`timing.FarDial`), which covers the greatest distance that is promised. The judge's excuse is gone.
Going by the round trips to the members in reach would miss the usual case, where only the absent one is far. That was only argued.

**Cost.** If all members in reach have restarted and another is away, the Body resumes up to 1.6 s later.

**Test.** `TestHostsThatRestartWaitForADistantMemberThatHasKeptTheTime` failed in all ten seeds before. It forces the case, which 400 seeds of today's `churn` no longer draw.
