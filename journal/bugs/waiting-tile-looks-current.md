# The page showed old values as current

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** A gate waited for a value that was stuck before an absent laptop, and a saved smoke alarm waited with it. The gate's tile showed "All quiet", undimmed.
The operator's view marked a stopped sensor as old, but not the values and displays behind it.

**Cause.** The family's view looked only at components without a host, and let a live input stand in for one with stuck values. The operator's view had a rule of its own, for sources only.

**Fix.** Both views use one rule, in `internal/host/web/staleness.go`. It also counts components that wait or are paused. Once a value or an overdue timer is stuck at one, no other input stands in for it.
If more components wait than the troubles can name, each with a backlog counts.

**Cost.** A siren's tile is dimmed while one of its sources has a stuck value, though the others get through.

**A full Body.** A source whose readings were refused for room was not marked, since the leader's troubles name only the first input for each reason. The first such trouble now has a bit for each refused input and source, and the page takes those for silent.
Names would have taken up to 1 MB for 10,000 components, in a list that goes to every member; the bits take 2.5 KB. A variable is not marked, since it still stands at what it was last set to.

**Tests.** `TestATileIsDimmedWhileASavedValueIsStuckOnItsWay`, `TestATileIsDimmedWhileAFullBodyRefusesItsReadings` and `TestTheOperatorsViewMarksWhatRestsOnAStoppedSensor` failed before. Pauses are tested only without hosts, by `TestAWatchdogIsFreshOnlyIfTheSilenceIsItsSources`.
