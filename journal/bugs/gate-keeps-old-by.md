# A rewired `gate` stayed open on the word of its old source

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** A gate's `by` was changed from a switch that was on to one that had never emitted, and every value passed.

**Cause.** The state had the same type, and nothing emptied a slot whose new source had no present value.

**Fix.** A gate that keeps none of the sources of its `by` starts as a new one. The deploy notes that and asks nothing, since the state only repeated
a connection that is gone.

**Test.** `TestAGateForgetsTheSourceThatItNoLongerReads`, which failed before.
