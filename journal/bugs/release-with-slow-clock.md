# Under a slow calendar, `release` repeated actions

**Found by** an independent tester (a model), on replicas.

**How it showed.** On a machine a day behind, three delayed values were not yet due, so none was in doubt. All three were done again.

**Cause.** A timer that is not due by the Body's time was taken for one that the old Body cannot have reached.

**Fix.** A recovery notes if the calendar is before the backup's last record. `release` then refuses while any timer leads to an effect, as it does while no
calendar has set the Body's time. `--with-timers` accepts them.

**What failed.** Refusing only while the calendar is before that record would lapse by itself, with the calendar as wrong as ever.

**Cost.** The owner sets the calendar and recovers again. A calendar that is slow, but past the backup, cannot be noticed.

**Test.** `TestReleaseRefusesTimersAfterASecondRecoveryOrUnderASlowCalendar`, which failed before.
