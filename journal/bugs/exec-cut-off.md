# `exec` emitted a cut-off answer if its host was paused

**Found by** an independent tester (a model), on effects under pauses.

**How it showed.** 12 was emitted for 1234, in 310 of 640 answers.

**Cause.** The second that os/exec gives a command's pipes ran out during the pause, and it closed them unread. That was taken for success.

**Fix.** The pipes are the host's own, and a deadline is followed by a read that cannot wait.

**Cost.** None.

**Test.** `TestWhatWaitsInThePipeIsReadByAHostThatWasHeldUp`, of the new code. The tester's case gave 0 of 160.
