# `health` failed after `settle`, until `dismiss`

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it shows.** An `http` gets status 500, and its action is in doubt. After `settle call 1 done`, `health` still fails with the trouble `failed`, whose advice names `dismiss`.

**Cause.** Such an action also goes to `errors`, with its cause, and the ledger counts all that goes there. A doubt from a lost host does not.

**Fix.** A confirmation now says which of its failures explain doubts. Those still go to `errors`, but do not count as `failed`, and the doubt keeps the start of the cause, which `losses` shows.
Stored records lack the field, and so give the same count as before.

**What lost,** on paper. `settle` could dismiss too, but the ledger keeps only a count and the last cause for each component. With more than one failure, that could hide one that nobody has seen. To keep doubts out of `errors` would lose their causes.

**Test.** `TestSettlingTheOnlyDoubtLeavesNoTrouble`, which failed before.
