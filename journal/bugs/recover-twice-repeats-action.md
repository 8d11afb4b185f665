# Recovering a held Body again let `release` repeat an action

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** `release` rightly refused a timer on the first recovery. After a backup of that Body was recovered, it reported nothing in doubt, and the
action was done twice.

**Cause.** A timer counted as doubtful if it was set after the ancestor's last epoch, also when that ancestor had never been released.

**Fix.** `View.Recovery` keeps the last epoch of the last ancestor that acted, through any number of recoveries.

**Cost.** None.

**Test.** `TestReleaseRefusesTimersAfterASecondRecoveryOrUnderASlowCalendar`, which failed before.
