# A dry run at a cut-off member said that nothing would go

**Found by** an independent tester (a model), on the core.

**How it showed.** A fold had been deployed through another member. A dry run of the old file listed only what is kept. Under load, a real deploy printed a list that it did not carry out.

**Cause.** With no answer from a leader, a question falls back on the member's own ledger, and the preview did not look at who had answered.

**Fix.** Only the leader answers a preview, or the question for a rollback's lineage.

**Cost.** A dry run needs a majority.

**Test.** `TestADryRunNeedsTheLeader`, which failed before.
