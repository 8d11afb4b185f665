# An invite outlived its `ttl` by as much as the Body's time stepped back

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An invite of 20 s was made while the calendars were 2 h ahead. A minute after they were put right, it let a member in. After a power cut with calendars behind, its time stood still.

**Cause.** Its end was a bare date, which no correction moved.

**Fix.** An invite notes its epoch, and its end is corrected as a timer's is. Where a timer errs late, after an outage that no calendar has measured, an invite is refused.

**Cost.** Such an invite must be made again. Invites from before the fix keep their dates.

**Test.** `TestAnInviteKeepsItsLengthWhateverTheClocksDo`, which failed before.

**Calendars that are restored.** [A later fix](two-cold-starts-age-timers.md) ended the invite on machines that are known to restore their time, which left the unknown ones. The leader now refuses every invite from before an outage, unless a time service has set its own calendar and the invite is young by that.
So on a machine without one, a restart of all hosts ends the open invites. The check is the leader's, since stored records must keep their verdicts.

**What failed.** At first that also refused invites made just after a start, which had the epoch from before it. Two older tests showed that, and the leader now dates them.
`TestAnInviteOutlastsAnOutageOnlyIfATimeServiceMeasuredThat` replaces the marked test, which asked only the View. `TestAnInviteThatIsMadeJustAfterAnOutageIsGood` covers the mistake.
