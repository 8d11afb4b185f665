# A repeated call got 422 after its first try had got 200

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An order was answered at once, and a second path to the same output failed on it later. Of 60 repeats, 54 got the failure and 6 the answer.

**Cause.** A repeat searched the output and `errors` side by side, and the quicker search won.

**Fix.** A repeat that finds a failure first reads all that the output keeps, and an answer there wins.
Giving whichever was saved first was rejected. Nothing stored orders two streams, since a checkpoint joins chunks under one time, and a first try would have to ask the leader about the other stream before each answer.

**A failure first.** A call that failed on one path, and was answered by another afterwards, still got 422 until that answer was there.
Now the host first waits until each component on the other paths has taken what waited for it, and then looks for an answer (`api/call_ways.go`). If one of them has no host, the call gets 504, as an answer that waits for it at the output would.
To withhold the failure wherever a second path exists would turn every failure on a branch of a `route` into a timeout.

**What is left.** A path through a wait or an effect is not awaited, and nor is a call that a component keeps in its state. Counts do not tell whose values are there, so one busy `delay` would withhold every failure beside it. That was only argued.

**Cost.** A repeat of a failed call reads the kept answers to their end, and asks the leader a few more times. So does a first try that fails beside another path.

**Tests.** `TestARepeatedCallGetsItsAnswerThoughItAlsoFailed` and `TestACallThatFailsAndIsThenAnsweredHasOneOutcome` failed before. `TestACallThatFailsAndIsAnsweredAfterAWaitHasOneOutcome` is marked.
