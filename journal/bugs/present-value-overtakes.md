# A present value went ahead of older values

**Found by** an independent tester (a model), on the core, in three forms.

| How it showed, while a component's host was off |
|---|
| "on" and "dim" waited for a lamp, and a deploy connected a variable that stood at "off". The lamp got off, on, dim. |
| The same deploy made a backlog see its time, so a `held` behind it lost every warning. |
| A value waited for a gate's `by`, and a deploy corrected the map before that. The gate kept the old program's answer for good. |

**Cause.** Present values were given in a component's first call, and were owed only until its first step. So they went first or, [for a slot](edit-gate-judges-by-later.md), not at all.

**Fix.** A deploy notes the last value that is queued on each connection. A kept component takes those first, in steps that say that its present values are still owed, and is then given them.
They go earlier if a value that follows from them is next, or if the queued ones need them, as when a gate's `by` is new. Both marks are optional fields, so older records are judged as they were.

**What lost.** Ordering them by the deploy's time: a value that entered before the deploy can reach the variable after it, and must follow the present one.

**Cost.** Such a component is in no chain until the next plan.

**What is left.** Only a component's own queues count. A present value goes ahead of values that wait further up, and if those were made before an edit, a slot ends on the old program's answer.
A second deploy before the component has run puts the first one's new connections ahead again. `TestASlotFollowsAnEditThoughOldValuesWaitFurtherUp` is marked as expected to fail.

**Tests.** `TestAPresentValueFollowsOlderValuesAndGoesBeforeNewerOnes` and `TestASlotFollowsAnEditOnceTheValuesThatWaitedForItAreTaken`, which failed before.
