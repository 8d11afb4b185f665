# A call missed its failure in a block that a deploy had renamed

**Found by** a script that deployed while calls were waiting, before calls were released.

**How it showed.** The block failed on the call's value, but the caller waited out its timeout and got 504. So did a repeat whose failure was from before the rename.

**Cause.** A failure names its component, and was judged only by the names in the program at the time of the call.

**Fix.** A name that this program lacks is judged by the newest kept program that has it. The first fix looked only at the present program and its `renamed_from`, so a second rename brought the 504 back.
The second still looked for the input by its name there, and so missed a failure if that was renamed too. The call's id already shows the input, so now it only asks whether the block leads to an answer.

From version 6, [the first outcome is stored](repeated-call-changes-outcome.md), and a repeat asks for that before it searches. So a failure that any try has seen outlasts every deploy, and its place in `errors`. That costs each repeat one more commit.

From version 7 the Body keeps a call's failures with its key, and each now has the id of its component's account, which renames leave alone. So a repeat hears of it under its present name.

**What is left.** The outcome stays unknown if no try has seen the failure, and its component has been removed, with a name that is older than the 20 kept programs. To count every such failure would give 422 for one on a side path, in a call whose answer nobody had fetched.
A fix would have each failure record whether its component led to an answer, and whether one could still follow. That would fix all of the API's reasoning about paths in the judge for good, so it was not built.

**Cost.** Such a failure takes a question for each program that is read, and the desk's other failures wait meanwhile.

**Test.** `TestACallGetsItsFailureAcrossARename`, which failed in both ways, and `TestARepeatedCallGetsAnUnseenFailureAfterSeveralRenames`, which failed after the first fix.
`TestACallGetsItsFailureThoughItsInputWasRenamedToo` failed after the second. `TestARepeatedCallGetsItsFailureUnderANameThatNoKeptProgramHas` failed before a repeat asked for the stored outcome, and its twin for an unseen failure before that id. `TestARepeatedCallGetsAnUnseenFailureOfABlockThatWasReplacedLongAgo` is marked.
