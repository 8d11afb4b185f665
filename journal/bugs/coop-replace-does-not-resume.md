# An interrupted `coop replace` did not resume

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After Ctrl-C, `replace` removed the old host though the new one had not joined.

**Cause.** A Body lists a joiner before the joiner knows.

**Fix.** The join is always repeated, and the old host goes only when the new one reaches a majority.

**Cost.** None known.

**Test.** `TestReplacingTheOnlyHost`.
