# After an edit, a gate judged its queued values by a later `by`

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A gate's host slept. A door opened, the alarm was armed, and a deploy edited the variable's `start`. On waking the gate raised the alarm.

**Cause.** The deploy filled the gate's slot with the present value, ahead of the older values that were queued.

**Fix.** A slot that keeps its connection is left to the values that are on their way to it.

**Cost.** If a component on that way was edited, the slot kept the old result. It now [gets the new one after its queued values](present-value-overtakes.md).

**Test.** `TestAnEditDoesNotLetAGateJudgeByWhatCameLater`.
