# A lone holder that went on without its last write ran nothing

**Found by** an independent tester (a model), on disks and households.

**How it showed.** The last write before a power cut issued a token, and was garbled. The host then saved values and delivered none, while `health` passed.

**Cause.** A host keeps its latest view apart from the log, and took only a higher one. The new plan had the height of the lost record, so it was ignored.

**Fix.** A lone holder that leads takes the view of its own plan, if the remembered view has it as the lone holder too. With more holders the log comes back from the others, and so the view is never wrong.

**Cost.** None. What the lost write held is gone in any case, and [that is reported](torn-end-votes.md).

**Test.** `TestALoneHolderRunsAfterLosingAViewThatItsHostHasSaved`, which fails without the fix.
