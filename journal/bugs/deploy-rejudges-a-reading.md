# A deploy that changed only `needs` opened a gate

**Found by** an independent tester (a model), on the core.

**How it showed.** A `map` compared a typed code with a variable, and steered a lock's gate. The variable later became the last code that had been typed. A deploy then changed only the map's `needs`, or the variable's `start`, and the gate opened.

**Cause.** A deploy fills a kept `by` or field again if it edits anything in front of that. It works the value out from the last reading and today's variables. Any change of a component's fingerprint counted as such an edit.

**Fix.** A component has a second fingerprint, without `needs` and a variable's `start`, which decides that (`Component.Gist`). An edit of a variable no longer counts for the blocks that only read it.
Both need programs of version 5, so the first deploy after the upgrade should not also change an existing `needs`, or the `start` of the reading's source.

An edit of the condition itself still judges the last reading by today's variables, as a new gate would. To leave the `by` alone would keep the old rule in force until the next reading, which may never come. That was only argued.

**Cost.** A variable, or a block with `needs`, takes 26 bytes more in the stored program.

**Test.** `TestOnlyAnEditOfItsMeaningJudgesAnOldReadingByANewVariable` failed before, in all five cases that keep the meaning.

**What that fix broke.** Another independent tester (a model) edited the `start` of a variable that had never had a host. It began with the new one, but its gate kept the old. An edit of a variable that has yet to run now fills its readers again.
`TestReadersFollowAnEditedStartOnlyIfTheVariableHasYetToRun` fails without that.

**The cause, removed.** That tester also showed that renaming the variable opened the gate, since the block that names it counts as edited. A third fingerprint would have been a third patch.
From version 6, no edit fills a kept `by` or field again through a block that reads variables (`Edit.Once`). Blocks that read `now` already had that rule, for the same reason. An edit of the condition so takes effect with the next reading, as a change of the variable does.

Other edits still fill a kept `by`, since they give just what the new program would have given for that reading. To leave those alone too would keep an inverted `armed` wrong until it next changed.

`TestRenamingAVariableJudgesNoOldReadingAgain` and `TestNoEditJudgesAnOldReadingByANewVariable`, which is the test above with its last case turned round, failed before.
