# After an edit, waiting values saw a variable as it was later

**Found by** an independent tester (a model), who read how blocks get their variables.

**How it showed.** A door opened while the alarm was armed, and waited for a host. The alarm was disarmed. A deploy then made the filter read one more variable, or renamed `armed`. It asked nothing, and the siren stayed silent.

**Cause.** The component before the block keeps each variable in a slot. A deploy converts a state slot by slot only if every input has one, and that component's `from` has none.
So its state was dropped, which needs no question since it only copies others, and was filled again with the present values, ahead of the changes that were queued.
After a rename the slot has another name, and so counted as new, with the same result.

**Fix.** Only the variables count as its slots, and a slot that keeps its connection is not new.

**Test.** `TestValuesThatWaitSeeAVariableAsItWasThroughAnEdit`, which failed before in all three cases.
