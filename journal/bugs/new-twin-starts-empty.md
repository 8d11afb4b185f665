# A new twin lacked what its join had yet to take

**Found by** an independent tester (a model), on the fixes to [twins](twins-lose-values.md). `776ca872` has no twins, and none of these bugs.

| How it showed | Cause |
|---|---|
| Values waited for a join whose laptop was away. A deploy added a panel, or brought the same text after an upgrade. It asked, and once that was confirmed the siren lost those values. | The siren moved to a new twin, which began at the end of its sources' streams. |
| A deploy connected a variable to a join, and the same deploy, or one made before the join had run, gave it a twin. The siren never got the present value, and nothing asked or reported. | A new component emits no present value, since its new readers work that out themselves. But the siren was not new. |
| A confirmed rollback removed a gate while one source was stuck. Another reader got its backlog twice. | It kept the twin's stream, and then heard the join, which had yet to take the same values. |

The first two were possible with a gate before. `db68b482` made them likelier, since any path round a join could now bring a twin. The third came with `ee54c136`.

**Fix.** A new twin starts as a copy of its join. It has the same cursors and stream numbers, is planned as a kept component, and is owed the same present values (`handover/twins.go`).
The two are thus level from the start, and such a deploy no longer waits or asks. A join and an existing twin exchange streams only if they have taken the same values.

`db68b482` was later [undone](join-and-bypass-swap.md), but that alone would have left the same losses with a gate.

**Cost.** A backlog in front of the join is worked through twice, once by each. A confirmed deploy that removes a twin which is ahead discards what the twin had queued, as it says. A reader that had already taken those values gets them again from the join.

**What is left.** Values that wait between two components which both get a twin can go to only one side, since [a stream has one heir](twins-lose-values.md#the-backlog-behind-a-join).
They go to the twins if only new components hear the originals, so a new gate there starts without them. If kept readers are on both sides, the deploy still asks.
`TestAddingAGateKeepsWhatWaitsBetweenTwoComponentsThatGetTwins` is marked to fail.

**Tests.** `runner/twins_start_test.go` has one for each row above, which failed before, and more for values between two components. Two older tests expected the question, and now check that every value arrives without one.
