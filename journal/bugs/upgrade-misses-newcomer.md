# An upgrade overlooked a member that joined meanwhile

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A fourth host joined while the command ran. It printed `3/3` and exited 0.

**Cause.** The hosts were listed once, although the command can run for a day.

**Fix.** It lists them again before any host keeps the binary, each minute while it waits, and before its verdict. If the last look fails, it exits 1.

**Cost.** A co-op's rollout makes a survey at each of those points.

**Test.** `TestAnUpgradeTakesInAMemberThatJoinsMeanwhile`, for a home and a co-op, which failed before.
