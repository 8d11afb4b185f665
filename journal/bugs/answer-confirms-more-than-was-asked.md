# An answer to a deploy's question confirmed more than was asked

**Found by** an independent tester (a model), on deploys.

**How it showed.** A deploy asked only about the meaning of a waiting value. While the question was open, three values were saved on a connection that the deploy removed. The owner said yes, and they were discarded. Nothing named them, before or after.

**Cause.** A deploy is confirmed by the names of components, whatever each would lose. The command printed only its dry run.

**Fix.** After an answer the command makes the dry run again, and asks again if a component would lose a sort of thing that was not shown. A count that has grown is no new sort, or a busy Body would ask for ever.
It also prints whatever the deploy itself discarded beyond what was shown, which covers `--discard` and `--yes` too. At first that left out a count that had grown, as another tester (a model) showed with 2 values that became 1,000.

**What stays.** A value that comes in the milliseconds between that dry run and the deploy is discarded with its component's name, and is then printed. To close that, the request would have to carry what was shown, which the API of the release refuses.

**Test.** `TestAnAnswerConfirmsOnlyWhatItsQuestionShowed` failed without the second dry run.
