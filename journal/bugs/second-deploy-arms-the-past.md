# A second deploy judged waiting values by a later `by`

**Found by** an independent tester (a model), who compared over 400 deploys with values waiting against a Body in which none waited.

**How it showed.** A deploy added the input `armed` and a gate whose host was asleep. The door opened twice, the alarm was armed, and it opened again. After one more deploy, which left the gate alone, the host woke and the gate passed all three openings. A `combine` did the like. Nothing asked, and nothing was reported.

**Cause.** A component that has yet to take its present values counts as new in every later deploy, so each primed all its slots again, from that day's values. A prime was disarmed only if an earlier deploy still owed one on the same connection.
The new input had no value at the first deploy, so nothing was owed there, and the second deploy's fill went ahead of the backlog.

**Fix.** A connection is fresh to such a component only while a present value is due on it. On any other, all that has come since still waits there, so it is treated as a running component's is. The plan is part of the state, so the rule goes by `Edit.Follows`, from version 7.

Disarming the prime in the runner would have needed no new field, but the plan does not say whether a connection is as old as the component.

**A second way.** A test of random new blocks and deploys, against a Body in which they ran at once, then failed for 4 of 600 seeds. A variable that had yet to run counted as changed in each later deploy, so a block that read it had its copy set back to the start value.
A slot that has followed its source is now filled again only if this deploy, taken alone, would do so.

**Tests.** `TestALaterDeployGivesNoReaderTheStartOfAVariableThatHasYetToRun` and `TestBlocksThatFirstRunDeploysLaterGiveWhatTheyWouldHaveAtOnce` show the second way. `TestLaterDeploysJudgeNoWaitingValueByALaterSetting` failed before, for a gate and a combine, after one to three further deploys.
