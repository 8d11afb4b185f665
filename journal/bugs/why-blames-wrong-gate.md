# `why` blamed the wrong component

**Found by** an independent tester (a model), on the page.

**How it showed.** Of two gates in a row, it named the open one. A gate with `when` was said to stop what it passed, and a `rate_limit` that dropped gave no reason.

**Cause.** It took a gate for shut unless its state was `true`, whatever its `when` and `start`. Its counts included the values of `by`, and those of the port `dropped`. A component that a deploy added was blamed for all that its source had emitted before.

**Fix.** The gate itself says whether it is shut, by the code that passes values. Counts leave out `by` and other ports, and under format 3 a deploy does not change them. A gate that is open, or whose `when` looks at each value, says only how many it has held back.

**Cost.** One number more for each component, in the leader's answer and in checkpoints.

**Test.** `TestWhyNamesTheComponentThatStoppedAValue`, which failed before.
