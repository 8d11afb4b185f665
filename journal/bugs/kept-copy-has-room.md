# An append to one link's rows would have overwritten the next link's

**Found by** a review of the code (by a model). Nothing was seen to append there.

**Cause.** `wire.Keep` returned a slice whose spare capacity was the rest of the shared buffer. The check that overwrites reused buffers under `-race` also covered only their length, and not the runner's own.

**Fix.** `Keep` clips its result. The check covers each buffer's capacity, and the runner's step and rows. Ordinary builds pay nothing.

**Tests.** `TestAppendingToAKeptCopyLeavesTheNextAlone` failed before.

The same review doubted the state that [a runner takes over](../input-cost.md) from the last. `TestStateThatIsTakenOverChangesNoResult` runs random plans, lost steps and failing calls with and without that, and found no difference.
It fails if the comparison of versions is taken out.
