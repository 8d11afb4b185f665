# A full Body paused the component that would have emptied it

**Found by** an independent tester (a model), on edits.

**How it showed.** A backlog gathered for a `map` whose host was away, until the Body was a quarter over its limit. When the host returned, the map was paused after a few thousand of 48,000 values, for good, and every input was refused.

**Cause.** An overfull Body paused whatever fed a state that had grown. It did not weigh the backlog that this freed.

**Fix.** It does so only while the whole is a sixteenth of the limit above its peak, which is the most that it held before any state had grown.

**What lost.** Renewing the marks each time the total falls. A backlog is measured only to the chunk, so a fresh mark could be passed by noise alone, and the pause would again be for good.

**Cost.** A growing state is stopped a sixteenth of the limit later.

**Test.** `TestABacklogThatFeedsAStateIsWorkedOff` failed before.
