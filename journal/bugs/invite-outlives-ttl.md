# An invite outlived its `ttl` by as much as the Body's time stepped back

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An invite of 20 s was made while the calendars were 2 h ahead. A minute after they were put right, it let a member in. After a power cut with calendars behind, its time stood still.

**Cause.** Its end was a bare date, which no correction moved.

**Fix.** An invite notes its epoch, and its end is corrected as a timer's is. Where a timer errs late, after an outage that no calendar has measured, an invite is refused.

**Cost.** Such an invite must be made again. Invites from before the fix keep their dates. Calendars that only restore the time of their shutdown, in a Body that has never had a time service, still hide the outage.

**Test.** `TestAnInviteKeepsItsLengthWhateverTheClocksDo`, which failed before.

**Still open.** [A later fix](two-cold-starts-age-timers.md) ends the invite on boards, and on machines with `fake-hwclock` or `systemd-timesyncd`. No fix has been tried for other machines that restore their time. Every outage could end all invites. `TestAnInviteEndsAtAnOutageThatNoCalendarMeasured/others` is marked to fail.
