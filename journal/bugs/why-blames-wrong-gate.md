# `why` blamed the wrong component

**Found by** an independent tester (a model), on the page.

**How it showed.** Of two gates in a row, it named the open one. A gate with `when` was said to stop what it passed, and a `rate_limit` that dropped gave no reason.

**Cause.** It took a gate for shut unless its state was `true`, whatever its `when` and `start`. Its counts included the values of `by`, and those of the port `dropped`.

**Fix.** The gate itself says whether it is shut, by the code that passes values. Counts are by link, and of the main port. A gate that is open, or whose `when` looks at each value, says only how many it has held back.

**Cost.** A few numbers more for each component in the leader's answer.

**Test.** `TestWhyNamesTheComponentThatStoppedAValue`, which failed before.
