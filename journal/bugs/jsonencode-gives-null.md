# `jsonencode` gave the text `null` for a long list

**Found by** an independent tester (a model), on the language.

**How it showed.** A line of 1,000,001 cells, split and encoded, gave `null`, and no error.

**Cause.** The printer shared the decoder's limit on items, and `AppendJSON` turned any error into `null`. A value inside an expression may pass that
limit.

**Fix.** Printing allocates nothing for an item, so it has no such limit, and the answer is right. The only error left is a value that lacks its type,
which is a bug and panics.

**Test.** `TestALongListHasItsJSON`, which gave the length 4 before.
