# Text of nearly 16 MiB failed in `exec` and `file`

**Found by** an independent tester (a model), on the required behaviour and the latest fixes.

**How it showed.** Text within a few dozen bytes of the limit went to `errors`, as in "a value of 16777245 bytes is over the limit of 16 MiB".

**Cause.** An effect's order holds the text with a few notes, and had the limit of a value.

**Fix.** An order may be 256 bytes larger, as state may, in a Body and in `bodyline test`. The ledger already took that size.

**Cost.** None. The limit is still on the whole order, so JSON's escapes count, and so does the copy that is kept for an `emit` that reads `request`.

**Test.** `TestTheLargestTextFitsInAnEffectsOrder`, which fails without the fix.
