# A join and its twin lost, repeated and swapped values

**Found by** an independent tester (a model), on order, within minutes of reading [the fix that added twins](stuck-value-overtaken-before-a-gate.md#a-join-with-other-readers) in `32407bd3`. None of this was released.

A join and its twin stand at different places in their sources, and the first fix allowed for that only where a kept component read the join directly.

| How it showed | Cause | Fix |
|---|---|---|
| During an outage, a deploy moved an output from behind the gate to the join, and three values never came. Another made a `map` read a variable, and three came twice. | A path changed sides through another component. | While the two are not level, a deploy waits or asks before it gives any kept component a new connection behind them. |
| With no fault, 30 such deploys under load lost 9 of 4,109 values, and repeated 10. | The same. After the first fix 4 were still lost, because the gate takes a value a moment after the join. | Values that wait for the gate count too. That run then lost and repeated none of 6,554. |
| A value failed in a twin, a deploy mended the expression, and the value was in neither the output nor `errors`. | Only the original reports, and it took the value under the new program. | Such an edit waits or asks as well. |
| A panel showed a door's alarm before its opening. | One of its paths came from the twin, and the other through the gate. | Readers whose paths meet the gate's again read the original. |

Taking twins out again was weighed, since they are a second form of a join and all these came from that. It would have left smoke waiting for a photo whenever a screen combines the same alerts.

**Cost.** More deploys wait or ask while a source is stuck. An output waits with the gate if it shares a component behind the join with such a panel.

## The backlog behind a join

What waited *behind* a join was not carried to its twin, so a deploy that added or removed a gate asked to discard the backlog of another reader. `776ca872` kept it.

**Fix.** While a join and its twin are level, their streams have had the same values. A deploy now exchanges the two streams if that keeps more waiting values (`judge/twins.go`), so nothing is copied. A [new twin is level from the start](new-twin-starts-empty.md), and for any other the deploy still waits.

Naming the gate's copy as the twin would keep the backlog too, but would lose the gate's whenever an output is added. That was only argued.

**What is left.** A stream has one heir. If values wait for two readers, and one deploy sends one of them to the twin and keeps the other, it asks about the shorter backlog. So does a deploy that brings both back to one join.
That takes a copy of a backlog of any size within one record, and has not been tried.

**Tests.** `TestADeployThatMovesAnyPathToOrFromATwinWaitsUntilTheTwoAreLevel` and `TestAPathThatMeetsTheGatesAgainKeepsItsOrder` failed before. So did `TestAddingAGateKeepsWhatWaitsForAnotherReaderOfItsJoin`. `TestAddingAGateKeepsWhatWaitsForReadersThatPartWays` is marked to fail.
