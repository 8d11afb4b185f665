# `recover` gave up large values that another survivor had

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One survivor had the whole log, and was still fetching large values. `recover --yes` there lost 219 of 300, which the other survivor had.

**Cause.** Survivors were compared by their logs alone.

**Fix.** A host that lacks large values remembers each survivor that it sees. `recover` gives up none while one of those, or one in reach, is not named by `--without`.

**Cost.** Where no survivor has the value, the owner must name them all.

**Test.** `TestRecoverGivesUpNoLargeValueThatAnotherSurvivorMayHave`.
