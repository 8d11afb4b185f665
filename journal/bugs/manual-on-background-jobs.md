# The manual said that a command's background job is killed at its timeout

**Found by** an independent tester (a model), on connectors.

**How it showed.** A command ran `job &` and exited. The job outlived the timeout and the host, though the manual said that only a daemon does.

**Cause.** The sentence was about a command that is still running, and did not say so.

**Fix.** The manual says so. The code stays: the manual of `e2db8f3` promises only that the command is killed, its code lets such a job live, and a script that starts a player that way must keep working.

**Cost.** None. Such a job is no part of the action, so later actions do not wait for it.

**Test.** `TestAJobLivesOnAndMayPrint`.
