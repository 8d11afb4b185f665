# A watchdog beside a gate let "arm" pass a stuck "disarm"

**Found by** an independent tester (a model), on the core.

**How it showed.** Two keypads joined in front of a gate's `by`. A `watchdog` read the same join, and led to another gate. "Disarm" was saved for the keypad without a host, and then "arm" for the other.
The alarm ended up disarmed, and nothing was reported.

**Cause.** A join in front of a watchdog [does not wait](stuck-value-overtaken-before-a-gate.md) for an input without a host. Of its several ways to gates, the most lenient one decided that.
A `sequence` with `cancel` likewise lost its own order to a watchdog behind it.

**Fix.** The way that needs most order decides (`findFunnels`). The same holds for other timers in a full Body.

**Cost.** Such a watchdog waits with the gate while a value waits at the join, and so reports a silence only afterwards. To avoid that, give it a join of its own.

**Tests.** `TestAWatchdogOnAnotherWayLetsNothingOvertakeInFrontOfAGate` and `TestAWatchdogBehindASequenceLetsNothingOvertakeItsCancel` failed before.

**A second fix.** Another independent tester (a model) showed that the watchdog waits even if no other source's value does, which it did not before this fix. The fix stays, since an alarm that is wrongly disarmed is worse than a late report of silence, which `why` explains.
A value in an input without a host now holds up no watchdog behind such a join. Only a value that does wait at the join does, since that would reset the watchdog.
`TestAWatchdogBesideAGateReportsSilenceWhileOnlyAHostlessInputHasAValue` failed before, and 4,000 new seeds of the test of order pass.
