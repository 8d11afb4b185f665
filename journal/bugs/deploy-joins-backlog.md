# A deploy that made two paths meet sorted the values that waited

**Found by** an independent tester (a model), on the core.

**How it showed.** 1 to 10 waited for a `route` whose host was off. A deploy joined its ports, and the output gave 1, 3, 5, 7, 9, 2, 4, 6, 8, 10.

**Cause.** Only streams on the way to a meeting keep more than the times, so the values of one log entry had equal origins.

**Fix.** Where the present program needs more, such a value is numbered by its place in the stream as it is read.

**Values past the fork** have no common numbering, and none can be made afterwards. So such a deploy does not come while they wait. The leader checks that against its own state, just before it would
write the record, and the deploying host tries again for 3 s. After that the deploy asks, as it does for any loss. The same check covers [a rewired gate](rewired-gate-judges-backlog.md),
[stale slots](present-value-overtakes.md) and [timers of one instant](timers-swap-when-due-together.md). It is no part of a verdict, so no format or protocol changes.

With the two paths on different hosts and 5,000 values a second, ten deploys that joined them put 4 values out of order before, and none after. None of 30, at up to 50,000 a second, had to ask, and the slowest took 0.15 s.

**Cost.** While any value waits, the leader plans each deploy once more: one of 9,000 components took about 2.0 s and not 1.5, in four runs each on a busy machine. Such a deploy takes up to 3 s longer, and so does its dry run. It asks during an outage, or under a load that never leaves those paths empty. The check goes by connections, not values, so it can ask where no harm would come.
An owner who confirms gets the old behaviour.

**What lost.** To ask at every deploy that meets a backlog would stop most edits during an outage, though they give right answers.

**What failed.** Whole origins for every component before or after a fork, whether or not its paths meet. That was built, and the test passed. It was taken out again, since the worst
recovery of `far-large-values` (seed 30) went from 71 to 171 s, past its bound of two minutes; why was not found. It also took those components out of chains: in one run each of `BenchmarkInput`,
an input of `fan-out` went from 7.8 to 32 µs, and one of `mixed` from 9.1 to 21. And a call that emits very many values had to be exempt, or its origins would pass the call's limit.

**Tests.** `TestValuesThatWaitedKeepTheirOrderWhenADeployMakesTheirPathsMeet`, `TestADeployThatJoinsPathsWaitsForTheValuesPastTheirFork` and `TestADeployLetsTheOldProgramFinishOrAsks`, which fail without the fixes.
`TestADeployDoesNotAskAboutValuesWhoseOrderItKeeps` guards the other side.
