# After 16 outages, old times moved by a wrong date

**Found by** following up [a suspicion from reading](rare-swaps-in-the-one-test.md#three-suspicions), with the clock's random test run past 16 outages.

**How it showed.** Only in tests. A Body was founded without a date, which was then set 50 years on. After 16 restarts of all its hosts, every time from before the oldest of those lay 50 years ahead.
A timer that old would never have fired, and a value that old would never have expired. Smaller jumps made old values change places.

**Cause.** The clock keeps 16 outages. It joined the oldest two by giving the second's times the first's move, which included any jump that had put a wrong date right.

**Fix.** From version 6 it drops the oldest. Whatever that moved its times by, beyond the next outage and its own margin, becomes an ordinary correction. So no time moves forward as the list turns over, and right calendars add no correction.
The oldest that is left also passes on how far the date was behind, which the dropped one used to tell.

| Other option (argued, not built) | Why not |
|---|---|
| Keep the oldest, and correct the second's times | A Body that was founded without a date would gain a correction with every restart. |
| Keep the margin in the correction | Every restart would add one, and a wait's lateness would no longer be bounded. |

**What is left.** Version 5 must compute as its release does, and keeps the fault. A restart without a date can now use two [corrections](timer-outlives-steps.md).

**Tests.** `TestAWrongDateCountsForNothingAfterAnyNumberOfOutages` failed before, and so did `TestTimesKeepTheirOrderThroughAnyOutagesAndSteps` once a tenth of its runs had up to 96 plans.
