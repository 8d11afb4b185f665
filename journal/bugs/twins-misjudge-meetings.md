# The compiler misjudges where a twin's path meets a gate's

**Found by** an independent tester (a model), on [the fixes to twins](twins-lose-values.md). Both cases are still open, and `776ca872` has neither.

| How it shows, while one door's laptop is away | Cause, from reading `apartFromJudges` |
|---|---|
| A merge of openings and alarms fed a panel and a `combine`. The panel got a door's alarm before its opening. | A join that leads to a `combine` or gate is not counted as a meeting, so its own twin reads paths of two different orders. |
| A siren read the doors and an unrelated gate behind another join. It got nothing from the other door until the laptop was back. | One flag serves all joins, so a gate behind any of them counts as a meeting, and the siren gets no twin. |

**No fix has been tried.**

**Tests.** `TestAPathKeepsItsOrderWithTheGatesAtAJoinThatHasATwinItself` and `TestASirenGoesOnThoughItAlsoReadsAnUnrelatedGate` are marked to fail.
