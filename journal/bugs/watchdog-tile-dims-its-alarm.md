# A watchdog's tile was dimmed just as it raised its alarm

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** A sensor's host died. The tile of its watchdog, which ran elsewhere, showed the alarm dimmed and said "Not running".

**Cause.** The page dimmed everything behind a component without a host.

**Fix.** The mark of a stopped source ends at a watchdog. The tile is still dimmed if a component in between has stuck values or would not pass a live source's, or if the Body is held, since the silence is then not the device's.

**Cost.** None.

**Tests.** `TestAWatchdogsTileIsNotDimmedForTheDeadSensorThatItReports` failed before. `TestAWatchdogIsFreshOnlyIfTheSilenceIsItsSources` guards the exceptions.
