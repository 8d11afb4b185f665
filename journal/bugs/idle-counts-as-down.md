# Time for which the Body was up counted as down, and swallowed late timers

**Found by** an independent tester (a model), on the core.

**How it showed.** While their host slept, a `script` owed eight reminders and a `held` four warnings. After a change of leader the one gave a single reminder, and after a step of the time the other a single warning.

**Cause.** A late timer never sees a time for which the Body was down. That span began at the log's last entry, though an idle Body writes none. A step moved its end to the step, and so took in the whole term.

**Fix.** Members note when they last had a leader, and pass that on in greetings. The span runs from the latest of those to the term's first plan. A step corrects both ends, like any saved time.

**What is left.** If every member has restarted, only the log is left to go by. To do better, an idle Body would have to keep writing to its disks.

**Tests.** `TestAnIdleBodyWasNotDownWhileItHadALeader` and `TestAStepOfTheTimeMovesTheTimeForWhichTheBodyWasDown`. Both are written against the new code, so only the tester's scripts were seen to fail.
