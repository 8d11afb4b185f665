# A history that read a variable could have no chart

**Found by** an independent tester (a model), on the page in a real browser.

**Cause.** The tile looked at the type that reaches the history, which is then a pair of the value and the variables. It found no number there.

**Fix.** It looks at what reaches the component that makes the pairs.

**Cost.** None.

**Test.** `TestAHistoryThatReadsAVariableHasAChart`.
