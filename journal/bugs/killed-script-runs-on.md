# A script that was killed at its timeout went on to its next line

**Found by** an independent tester (a model), on the fixes.

**How it showed.** `sleep 30; echo OPEN`, under the `timeout` program, printed at once in 26 of 150 runs that timed out.

**Cause.** Processes outside the command's first group were killed one by one, in any order. A shell woke when its child died first.

**Fix.** All are stopped, and then killed, children first.

**What failed.** Killing the stopped ones in any order left 1 of 150, probably since the system wakes a stopped group whose parent dies.

**Cost.** One more signal for each process.

**Test.** `TestAllThatACommandStartedEndsAtItsTimeout` shows that all still end. No test of the project shows the race itself.
