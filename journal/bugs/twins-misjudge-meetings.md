# The compiler misjudged where a twin's path meets a gate's

**Found by** an independent tester (a model), on [the fixes to twins](twins-lose-values.md). `776ca872` has neither case.

| How it showed, while one door's laptop was away | Cause, in the rule of `b67718a4` |
|---|---|
| A merge of openings and alarms fed a panel and a `combine`. The panel got a door's alarm before its opening. | A join that leads to a `combine` or gate is not counted as a meeting, so its own twin reads paths of two different orders. |
| A siren read the doors and an unrelated gate behind another join. It got nothing from the other door until the laptop was back. | One flag serves all joins, so a gate behind any of them counts as a meeting, and the siren gets no twin. |

**Fix.** That rule guessed from the shape of the program. The compiler now works out, for each component, whose twins and whose originals it would hear.
Where it would hear both of one join, it reads the original, and so do the components on the way from that join. That is repeated until no such meeting is left.

**Cost.** Compiling takes another pass over the program for each round that finds a meeting.

**Tests.** `TestAPathKeepsItsOrderWithTheGatesAtAJoinThatHasATwinItself` and `TestASirenGoesOnThoughItAlsoReadsAnUnrelatedGate` failed before.
