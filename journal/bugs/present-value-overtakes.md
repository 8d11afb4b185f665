# A present value went ahead of older values

**Found by** an independent tester (a model), on the core, in three forms. Another found each again with the values one step further up, or with a second deploy.

| How it showed, while a component's host was off |
|---|
| "on" and "dim" waited for a lamp, and a deploy connected a variable that stood at "off". The lamp got off, on, dim. |
| The same deploy made a backlog see its time, so a `held` behind it lost every warning. |
| A value waited for a gate's `by`, and a deploy corrected the map before that. The gate kept the old program's answer for good. |

**Cause.** Present values were given in a component's first call, and were owed only until its first step. So they went first or, [for a slot](edit-gate-judges-by-later.md), not at all.

**Fix.** A deploy notes its time, and the last value that is queued on each connection. A kept component first takes those, and all that entered the Body before that time, in steps that say that
its present values are still owed. It waits for them [as for any older value](../order.md). After several deploys, the time is that of the first which owes it anything.
Present values go earlier if a value that may follow from them is next, or if the queued ones need them, as when a gate's `by` is new. While the way to a kept slot has no host, the slot stays owed and other inputs go on.
All the marks are optional fields, so older records are judged as they were.

A third tester showed that an edit, a value and another edit then left a slot on the first edit's answer. So a kept slot whose way was edited again while values are on it goes by the last deploy.
The price is that values from between the first edit and the slot's next value are judged as before that edit.
A later deploy also primed every other slot as if it were new, which kept a `combine` from waiting. It now primes only those that are owed (`TestACombinesFieldFollowsTheLastEditThoughItIsOwedThroughSeveral`).

**What lost.** The time alone: a value that entered before the deploy can reach the variable after it, and must follow the present one. So the deploy also notes whether anything waited at or before
the variable. If so, no value on that connection counts as older. Comparing with the time of what waited there would be finer, but holders can differ on the times of values from older formats.
The component's own queues alone were the first fix.

**Cost.** If anything waits upstream when a plan starts, such a component asks the leader once more, gets its present values after that backlog, and is in no chain until the next plan.

**Where it cannot wait.** A value that the old program made could still be the last to reach a slot behind the edit: if the slot is new, or if values also waited before the variable and led to nothing.
A new slot's component cannot wait, since its other values need the slot, and it has only one first call. For the same reason, the present values of several deploys come together, at the time of the first.
In these cases the deploy itself now [waits, or asks](deploy-joins-backlog.md). A value from before the last deploy counts as the old program's, since the edit and the new slot may come in two steps.
`TestANewSlotDoesNotEndOnAValueOfTheOldProgram` and `TestAKeptSlotWhoseSourceHasABacklogDoesNotEndOnAValueOfTheOldProgram` fail without that.
Since `9096e6ce`, a deploy no longer asks merely because another one's present values are still owed (`TestAValueBetweenTwoDeploysIsJudgedByThePresentValueOfTheFirst`).

A tester's random edits of programs whose hosts come and go left a stale slot in three programs when every deploy was confirmed. Each deploy to blame had asked. When the old program finished first, all three were right.

A value that shares its log entry, and so its time, with the deploy counts as coming after it. That was seen only in a test.

**Tests.** `TestAPresentValueFollowsOlderValuesAndGoesBeforeNewerOnes`, `TestASlotFollowsAnEditOnceTheValuesThatWaitedForItAreTaken`, `TestASlotFollowsAnEditThoughOldValuesWaitFurtherUp`,
`TestASlotFollowsTheLastEditThoughAValueWaitsFromBetweenTwo` and
`TestAPresentValueFollowsOlderValuesFromFurtherUpAndThroughLaterDeploys`, which failed before. `TestASlotKeepsAValueThatEnteredBeforeAnEditAndReachedItsSourceAfter` guards against going by the time alone.
