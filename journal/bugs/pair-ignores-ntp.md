# A Body of two members with one away never took the true time

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** The holder started alone with the time of its shutdown, 8 hours behind. NTP put it right, and after 680 s the Body was still
behind.

**Cause.** Agreement needs two calendars, and the rule for a lone one asked for a Body of one member.

**Fix.** The only calendar in reach is also followed while the Body's time is nothing but a guess from it. Once two calendars have agreed, one alone
still cannot move the time.

**Test.** `TestAGuessYieldsToTheOnlyCalendarInReach`, which failed with the old rules put back.
