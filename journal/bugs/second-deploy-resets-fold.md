# A second deploy made a waiting component lose its present value

**Found by** an independent tester (a model), on live edits and timers; the journal had admitted a relative.

**How it showed.** A summing fold was added while its host was away, and its output got 5. After an unrelated deploy the totals went 5, 1. A kept
component lost an owed action in the same way, if a newer value was queued.

**Cause.** Each deploy replaced the picture. A component that was still new was owed nothing, and a value that had been overtaken was no longer in the
picture at all.

**Fix.** A plan keeps each earlier picture that a component is still owed values from, together with the program of that time (`handover/owed.go`). The host that runs the
component builds that program too, works the values out in it, and widens them as it does queued ones. A debt so stays with its connection just as queued values do, whatever
happens before it.

**What failed.**

| Attempt | Why it lost |
|---|---|
| Mark the connection as owed, with the new picture | It gives the newest value, and then the queued older ones. |
| Carry the picture by the new program's positions | It broke at each component on the way that was removed, retyped or rewired. Two patches for rewirings each left others, and a component could be owed from only one deploy. All three were deleted. |
| Run the components that keep their shape as they are after the edit | [A total then contradicts what its reader was told](edit-rewrites-owed-value.md). |
| Have the deploying host work the values out | It need not be a holder, so it would have to fetch the picture, and a deploy would race the component's first step. |

**Cost.** A host on which such a component is placed builds the earlier programs before it starts anything. A plan holds up to 64 pictures, and takes no more once they have 4 MiB;
past that, queued values stand in for the present ones.

**Test.** `TestPresentValuesStayOwedThroughARemovalOnTheirWay`, `…ARetypingOnTheirWay`, `TestEveryDeployLeavesItsOwnDebt` and, on a real host, `TestAPresentValueOutlivesTheProgramThatMadeIt`
failed under the second attempt. The other tests of `edit_owed_test.go` failed before it, or guard what it got right.
