# A chain saved a value that no reader could decode

**Found by** an independent tester (a model), on the language.

**How it showed.** A list of 14,000 records, put in 40 fields, was saved with more than a million items. Every `recv` stopped at it.

**Cause.** A chain skipped its check of size for what came straight from a short row. But a record adds items and no bytes, so a short row does not
bound them.

**Fix.** Only the texts of a short row are trusted. Any other part is checked by its size, which is never less than its items.

A value that was saved so before is now [printed whole](widening-blocks-output.md), which an upgrade of a real host confirmed.

**Test.** `TestAChainSavesNoValueWithTooManyItems`, which failed before.
