# A dead sensor's tile looked current if its block read a variable

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** A freezer's `threshold` compared its readings with a variable. Ten seconds after the sensor's host was lost, the tile still said "Fine", undimmed. With a constant it was dimmed.

**Cause.** A component counted as stopped only if all its inputs had. A variable or a gate's `by` is an input too, and those run anywhere.

**Fix.** Inputs are grouped by their role, which is their slot. A component is stopped once all inputs of any one role are. So a `combine` with a dead field is dimmed too, and a `merge` with one live source is not.

**Cost.** None.

**Test.** `TestATileIsDimmedWhenAnythingThatItRestsOnHasStopped`.

**A part that failed.** The first fix, `899edd5c`, also dimmed a block with `cancel` or `get` if any input had stopped, since those inputs have no slot. A second tester showed a `sequence` with one live source
that said "Not running" while it changed. That part is gone, so such an input again counts as one of the block's sources.
