# A repeated call got 422 after its first try had got 200

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An order was answered at once, and a second path to the same output failed on it later. Of 60 repeats, 54 got the failure and 6 the answer.

**Cause.** A repeat searched the output and `errors` side by side, and the quicker search won.

**Fix.** A repeat that finds a failure first reads all that the output keeps, and an answer there wins.
Giving whichever was saved first was rejected. Nothing stored orders two streams, since a checkpoint joins chunks under one time, and a first try would have to ask the leader about the other stream before each answer.

**What is left.** A call that fails on one path, and is answered by another afterwards, gets 422 until that answer is there. Nothing tells when the last value that stems from a call has ended.
To withhold the failure wherever a second path exists would turn every failure on a branch of a `route` into a timeout.

**A fix that was undone.** In `0a1a2424` the host first waited until each component on the other paths had taken what waited for it, and then looked for an answer. The marked test passed.
We thought that this added no wait, since a later answer waits for those values at the output too. But an independent tester (a model) showed that every failed call behind a `route` got 504, even on a repeat, while another caller's value waited on the other branch.
Each failed first try also read all kept answers, which took 479 ms against 10 ms behind a million. Counts do not tell whose values wait, so a fix must follow the call's own.
The fix also missed an answer that `keep` had dropped during the wait, so 65 of 300 answered calls still got 422.

**Cost.** A repeat of a failed call reads the kept answers to their end, and asks the leader a few more times.

**Test.** `TestARepeatedCallGetsItsAnswerThoughItAlsoFailed`, which failed before. `TestACallThatFailsAndIsThenAnsweredHasOneOutcome` is marked.
