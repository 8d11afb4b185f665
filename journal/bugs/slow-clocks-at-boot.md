# A start with old dates ended every wait, and made `keep` drop fresh values

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** Three hosts were killed, and started with calendars 30 days behind, which came right four seconds later. An output with `keep =
"24h"` lost its three values, and a `delay` of 6 h emitted at once.

**Cause.** The two steps were judged by different rules. The step back moved every timer and stamp. The step forward left those from before the
restart alone, as time that had passed while the Body was down. So they aged by the whole 30 days.

**Fix.** The Clock lists its outages (`ledger/outage.go`). The length of each is the sum of all that the time has jumped since it began, and never
less than none, so it does not depend on the order or number of steps. The guess itself is one of those jumps, and the plan now records it
(`Retiming.Gap`). That also mends the admitted fault that a timer stayed early after a guess into the future had been taken back. Apart from that,
calendars that are before the log's last record must now insist for ten minutes, so in this case the time does not step at all, and `now` and `during`
never see the old date.

**What failed.** Refusing old dates for good would leave a Body that once ran in a wrong future year there. Letting a step forward first undo the
steps back since the guess, as was first proposed, misses a second start that comes with the true date and so takes no step, and a guess that was
ahead. Both were rejected on paper. Making calendars insist in a Body that had never been down kept
it on the time of `init` against all its members, and was taken back.

**Cost.** The View holds up to 16 outages. A Body whose log is in the future keeps that time for 10 to 20 minutes after a start with true calendars.

**Test.** `TestOnlyAnOutageAgesWhatCameBeforeIt`, `TestStepsThatSumToZeroAgeNothing` and `TestCalendarsThatStartBeforeTheLogMustInsist`. All three
failed with the old rules put back.
