# One reader of a join kept a present value from another

**Found by** an independent tester (a model). `776ca872` has it too. It is still open.

**How it shows.** A siren and a panel read a join, and the panel also reads a variable. A deploy connects that variable to the join. The siren gets nothing until the variable next changes, and the deploy does not say so.

**Cause.** A kept component emits a present value only if nothing behind it has heard that source (`findHeard` in `handover/plan.go`). Its stream goes to all its readers, so the panel would otherwise get the value twice.

**What was weighed.** Emitting if any reader lacks the value would repeat an action for the others. A fix must leave the join silent, and have each reader that lacks the value work it out through the join's new connection alone.
Today a kept join yields a present value only if all its sources agree. Neither was built.

**Test.** `TestAReaderOfAJoinGetsAPresentValueThatAnotherHasHeard` is marked to fail.
