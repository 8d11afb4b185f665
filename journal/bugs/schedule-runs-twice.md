# A schedule ran the same moment twice

**Found by** two independent testers (models), on devices in the field and on timers.

**How it showed.** A pet feeder was fed. The hosts restarted with calendars ten minutes behind, which came right, and it was fed again under another
token. Setting the calendars back 75 s without a restart did the same.

**Cause.** A schedule saved only its next moment, and worked that out again from the time after a step back.

**Fix.** It saves the stretches of moments that it has run, and when it began. A moment in a stretch is not run again, and one from before it began is
neither run late nor reported as skipped. The state is declared with `Builder.Memo`, which leaves the fingerprint alone, so deployed schedules keep
their timers.

**What failed.** Saving only the latest run, and running nothing before it, would silence a schedule for ten years after one run in a wrong year.
Refusing only the very last moment repeats the earlier ones after a step of days. Both were rejected on paper.

**Cost.** A Body whose calendars stay days behind does not run the moments that it has run before, and says so in `errors` at each. A schedule from an
earlier version remembers from its first run on this one.

**Test.** `TestStepsBackAndForthChangeNoRunOfASchedule` and `TestAScheduleSaysThatItDoesNotRunAMomentAgain` failed with the memory taken out.
`TestARunInAWrongYearDoesNotSilenceASchedule` guards against the first option above.
