# Another source's values wait for a component without a host (open in part)

**Found by** the fleet's churn, as late recoveries of `mixed` programs whose only display was away.

**How it shows.** A `fold` reads two connections. One brings `smoke` and, through a `map`, `photos`. The other brings only `photos`, through another `map`. Both maps lose their host, and a photo is sent.
A later value of `smoke` then waits at the fold until that host returns, though [values of other sources should go on](../../docs/order.md#while-a-component-does-not-run). Nothing is lost or reordered, and `status` lists the wait.

**Cause.** `stall.holdValues` holds up a whole connection if that could carry the stuck source. It cannot go by the first value's own source, since an origin has a time and a number, but no source.

**Fix.** A connection no longer waits if every path to it from the stuck source has a component without a host, and those took nothing as late as the stuck value (`stall/reach.go`). The log already has each one's last origin, so nothing new is stored.
The smoke above now passes. The rule is not used for a value from before the last deploy, whose sibling may have come by a path that is gone, or behind a component with timers.

**What failed.** At first the rule held at every meeting. Of 4,000 random programs of two sources, it changed the order within one source in 16: a value that had been overtaken took a later turn, and its paths met again further on.
So it holds only where no later component reads several. Then the other source passes in 188 of those programs, and no order within a source changes.

**A second fix.** The join now [marks the smoke](join-and-bypass-swap.md) while anything behind it may have to wait, and a meeting never holds a marked value. So the smoke also passes if the photo was filtered out, if the component is only paused, or if the paths meet once more.

**What stayed.** If only the second map is away, a photo gets through the first and must wait, and the smoke is behind it on the same connection, which has one cursor. Smoke that passed the join before the loss was noticed has no mark, and waits too. So do all sources at a strict join.
So ending the wait takes a cursor for each source, or a rule that lets the fold see that photo out of order. A program avoids it by giving `smoke` a connection of its own to the fold.

If the shared component has state, even that would be wrong: the result for the smoke includes the photo, and the stale result for the photo would have the last word.

Two more designs were worked out on paper, and not built:

| Design | What it leaves |
|---|---|
| Hold the photo back before it enters the shared connection | One that entered just before the loss is still ahead of the smoke. The join must also wait for values on a path that does not lead to it, and today's proof that no wait is circular rules that out. |
| Repeat the shared components for each source, as is done [before a gate](stuck-value-overtaken-before-a-gate.md) | It serves only those without state, and gives the fold more inputs than its text has. It is the likelier of the two. |

**The record check** reported five late recoveries in two runs. Three went once it knew that paths of one source wait for each other, and that values wait behind those on a connection.
In the simulator it also allows the wait above, since it cannot know whether a photo had passed its map just before the loss, and is ahead of the smoke. Its summary counts those cases as `held_behind`. It goes on timing them, and counts each that takes over 5 s as a known miss, `held_late`. Only the wait between one source's own paths is excused without a count.
No promise allowed that wait, so `chaos` and `fleet` reported it as a violation, and CI's fleets left it out with `--skip-held`.

**Tests.** `TestAnotherSourceDoesNotWaitOnAConnectionThatItShares` and `TestAnotherSourcePassesOnAConnectionThatTheStuckOneCannotReach` failed before.
`TestAValueThatPassedBeforeItsPathStoppedStillWaitsForItsSibling` and `TestAValueThatPassedByAFormerPathStillWaitsForItsSibling` fail without the rule's two conditions.
`TestAnotherSourceDoesNotWaitForAValueThatWasFilteredOut` and `TestAnotherSourcePassesThoughThePathsMeetOnceMore` show the second fix. `TestOnlyRoutesThatMustKeepTheirOrderAreExcused` covers the record check.

Since [strict joins no longer wait](join-and-bypass-swap.md#the-wait-is-undone), `TestAnotherSourceDoesNotWaitThoughItsOwnPathsMeetToo` passes, and has lost its mark.

## The third fix

A test of the lab's own `mixed` programs showed three causes. [The decision](../shared-connections.md) has the designs, the proof for shared state, and the numbers. All three fixes need a program that was deployed at version 7.

| Cause | Fix | Test that failed before |
|---|---|---|
| The smoke was behind the photo, and their connection had one cursor. | The join marks the smoke as *untied*, and the meeting skims such values with a second cursor (`runner/skim.go`). | `TestAnotherSourceDoesNotWaitBehindAValueThatWaitsForItsSibling`, which was marked, and `TestAnotherSourcePassesThoughItEnteredBeforeTheLossWasNoticed` |
| A join said `"pass"`, but the meeting behind it kept the order that the join had given up, and so held up the others. | It does not wait on a connection that brings a source which runs (`stall/pass.go`). | `TestAJoinThatLetsOthersPassDoesSoWhereItsPathsMeet` |
| A value was stuck in front of an ordinary join, which others had passed. Where the join's own paths met again, they all waited for it. Nobody had listed this, and `--skip-held` did not hide it. | Once the join has taken a later value, the stuck one holds up nothing there (`stall/overtaken.go`). | `TestAValueThatAJoinHasOvertakenHoldsUpNothingBehindIt` |

`TestEverySourceFlowsThatSharesNoStateWithAStuckOne` holds the lab's programs to all that the record check demands, and `TestSkimmingTakesEachValueOnceAndInOrderThroughAnyPlans` moves the components about meanwhile.
`TestAValueThatPassedBeforeItsPathStoppedStillWaitsForItsSibling` expected the smoke last. It now expects it first, and the photo's two results in the same order as before.

## A value in an input

A join that one source reaches by all its inputs needs no choice, and kept its order by waiting, even for a value that was stuck in an `input`. The fleet reported that in about one of 1,000 losses of a capability. Merely letting the others pass swapped two paths, since only the join then moved the stuck value.

Such a value has set out on no path, so the input can move it on all of them at once. From language 7 nothing waits for it, and on its return the input starts behind the last turn of any such join (`stall/reentry.go`). The leader already told each runner a turn of that sort, for its timers.
That is not done if the input leads to a comparison, to a join that says `"wait"` or to timers, where a later turn would change the answer. A deploy that adds one of those after a value has been passed asks first. Our first version let that value's paths swap. Our second moved every input's values that are not compared, and one seed in 10,000 showed that this made a `delay`'s values too young.

`TestAnotherSourcePassesAValueInAnInputAtAJoinThatNeedsNoChoice` was marked. Without the later turn, it and `TestAJoinThatOneSourceReachesByAllInputsWaitsForThatInput` fail.

## After a deploy

No value was skimmed past one from before the last deploy, whose marks might be of another program. The leader now notes in a deploy's record whether it keeps every connection and mark on the way to a meeting (`graph.SamePaths`), and only the last deploy that did not counts.
We first put that into the deploy's `Edit`, but a record need not have one, and only the leader knows the former program's language.

`TestAnotherSourceStillPassesAfterADeploy` was marked. `TestNoValuePassesItsOwnSourceAfterADeployThatUntiesIt` fails if the marks are not compared.

## What is open

Each has a marked test. Nothing is lost or reordered.

| The other source still waits | Why | Test |
|---|---|---|
| After a deploy during the outage that changes a connection on the way to any meeting, behind values from before it | Their marks are of the former program, so a value could pass an unmarked one of its own source. | `TestAnotherSourceStillPassesAfterADeployThatChangesItsPath` |
| Where the meeting, or a block behind it, has timers | Passing there [gave a wrong answer](skimmed-value-is-cancelled.md). If the timers went on too, they would [pass their cancel](timer-with-a-second-source-passes.md). Only a `delay`, or timers of different keys, could do without the wait. | `TestAnotherSourcePassesOnItsWayToTimers` |
| Where the paths meet in the Body's broker, at two `mqtt_out`s of one topic | The broker takes an outbox in order, and has no second cursor. | `TestAnotherSourceDoesNotWaitBehindAMessageWhoseSiblingIsStuck` |
