# A repeated call got 422 after its first try had got 200

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An order was answered at once, and a second path to the same output failed on it later. Of 60 repeats, 54 got the failure and 6 the answer.

**Cause.** A repeat searched the output and `errors` side by side, and the quicker search won.

**Fix.** A repeat that finds a failure first reads all that the output keeps, and an answer there wins.
Giving whichever was saved first was rejected. Nothing stored orders two streams, since a checkpoint joins chunks under one time, and a first try would have to ask the leader about the other stream before each answer.

**What was left.** A call that failed on one path, and was answered by another afterwards, got 422 until that answer was there. Nothing tells when the last value that stems from a call has ended.

**Second fix.** The program's shape decides (`api/call_forks.go`). A failure gives 422 only if the call can have had just one value at that component: nothing before it forks the value, or can emit it twice. Otherwise the call waits on, and its 504 names the failure.

| Option | Verdict |
|---|---|
| Withhold the failure wherever a second path exists | Every failure on a branch of a `route` would be a timeout. A `route` without `all` sends a value one way only, so it does not count as a fork. Nor does a fork behind the failure. |
| Count only forks of paths | Not enough. A `sequence`, or a `fold` that keeps the value, gives several on one path. The kinds that cannot are listed, and any other counts as forking. |
| Answer 504 at once | The caller would repeat at once, and an answer that is a millisecond behind would be missed. |
| Wait for the other paths | Undone; see below. |

A forked call whose every value has failed now takes its whole `timeout`, and its outcome stays unknown. So does one that fails behind a worker.

**A fix that was undone.** In `0a1a2424` the host first waited until each component on the other paths had taken what waited for it, and then looked for an answer. The marked test passed.
We thought that this added no wait, since a later answer waits for those values at the output too. But an independent tester (a model) showed that every failed call behind a `route` got 504, even on a repeat, while another caller's value waited on the other branch.
Each failed first try also read all kept answers, which took 479 ms against 10 ms behind a million. Counts do not tell whose values wait, so a fix must follow the call's own.
The fix also missed an answer that `keep` had dropped during the wait, so 65 of 300 answered calls still got 422.

**Third fix.** The shape was that of the present program, so after a deploy had taken a fork away, a copy that was still held gave a repeat 422 and then 200.
A shape speaks only for values that have met no other program. So a failure now ends a repeat, or a call that has outlasted a deploy, only once the host has seen the way to the output empty under the present program (`api/call_leftovers.go`).
It looks when calls begin, and remembers an empty way until the next deploy.

| Option | Verdict |
|---|---|
| Put the program into the call's id | A repeat would differ from its first try, and be refused as another value. |
| Store the program with each key | It needs version 6, and the shapes of all programs since, of which only 20 are kept. |
| Judge by all kept programs | Wrong after 21 deploys, and one old fork would turn every repeated failure into a timeout. |

If a way is never empty after a deploy or a host's start, as behind a busy `delay`, a repeat of a failed call gets 504 with the failure's cause. A first try still gets 422.

**What that left.** A later deploy that led a copy from a side branch to the output could still answer a call that got 422. We first took that for a limit, since no answer can foresee a deploy.
An independent reviewer (a model) noted that a Body could store the 422 with the call's key, or give 504 while any copy waits. `TestARepeatedCallHasOneOutcomeThoughADeployLeadsItsCopyToTheOutput` was marked to fail until the fourth fix.

**Cost.** A repeat of a failed call reads the kept answers to their end, and asks the leader a few more times.

**Test.** `TestARepeatedCallGetsItsAnswerThoughItAlsoFailed` failed before the first fix, and `TestACallThatFailsAndIsThenAnsweredHasOneOutcome` and `TestAFailureEndsACallOnlyIfItsValueCannotHaveForked` before the second. `TestARepeatedCallHasOneOutcomeThoughADeployTakesItsForkAway` was marked to fail until the third.

**A fix that was undone.** Commit `f9a7845e` gave 422 only once every side branch that may hold a copy was idle. It passed the marked test, though not a case with two deploys.
But beside a branch that is never idle, such as a long `delay` or a `changed`, every failed call then waited out its timeout and got 504. That is far likelier than the bug. Storing the 422 with the call's key would have no such cost.

**Fourth fix.** Every fix above inferred what an earlier try had said. From version 6 that is recorded: a try with a key stores its outcome with the key's sender before it tells the caller, and the first that is stored counts (`record.Conclude`).
While building it we found the reverse bug. A call was answered on one path and failed on another, `keep` dropped the answer, and after a deploy without the fork its repeat got 422. `TestACallThatWasAnsweredDoesNotFailOnceItsAnswerHasGone` failed before.

| Option (argued, not built) | Why not |
|---|---|
| Store only failures | It leaves the reverse bug. And a try could answer between another's decision and its record. |
| Let a failure in `errors` win | `dismiss` removes it, and an answer may have been given first. |
| Have the deploy ask | Whoever confirms gets the wrong answer. |

The search for an answer and the wait for an empty way stay. They keep a first 422 truthful, and serve a Body at version 5, which can store nothing and so keeps the fault of `3b4e5495` until its upgrade ends.
A call with a key now asks the leader once more. It also takes a third commit, unless it is a first try that was answered, under one program, and no component before the output forks its value.

At first the record said only that the call had been answered. An independent tester (a model) gave a call two answers, and once `keep` had dropped the first, its repeat got the second, as in `3b4e5495`.
The record now has the answer's stream and number, and a try that finds another gives 504. `TestARepeatedCallDoesNotGetASecondAnswerOnceItsFirstHasGone` failed before.
Commit `b126b82d` stored a hash of its text instead, which that tester broke with a deploy that adds an optional field (`TestARepeatedCallGetsItsAnswerInAWiderType`).
