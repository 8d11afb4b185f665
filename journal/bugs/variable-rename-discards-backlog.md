# Renaming a variable could only discard the values that waited for its reader

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** Values waited for a filter that read a variable. A deploy that only renamed the variable, with `renamed_from`, asked to discard them.

**Cause.** The waiting pairs name their variables in their type. They were [converted](new-variable-discards-backlog.md) only if the variables changed positions. So a rename worked only if it changed their alphabetical order, which it did in the test of that fix.

**Fix.** From language 5, a deploy sends the pairer's `Starts` for a rename too, and the judge converts the pairs whenever it has those. No earlier record has `Starts` without a change of position, so each keeps its verdict. Until the Body's version is 5, the deploy still asks.

**Cost.** None is known.

**Test.** `TestValuesThatWaitForABlockStayWhenItsVariableIsRenamed`, which failed before.
