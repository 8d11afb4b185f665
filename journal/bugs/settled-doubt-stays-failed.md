# `health` fails after `settle`, until `dismiss` (open)

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it shows.** An `http` gets status 500, and its action is in doubt. After `settle call 1 done`, `health` still fails with the trouble `failed`, whose advice names `dismiss`.

**Cause.** Such an action also goes to `errors`, with its cause, and the ledger counts all that goes there. A doubt from a lost host does not.

**Fix.** None. The count is part of the state that holders compare, so stored records must go on giving the same one.

**What lost,** on paper. `settle` could dismiss too, but the ledger keeps only a count and the last cause for each component. With more than one failure, that could hide one that nobody has seen. To keep doubts out of `errors` would lose their causes.

**Test.** `TestSettlingTheOnlyDoubtLeavesNoTrouble` is marked as expected to fail.
