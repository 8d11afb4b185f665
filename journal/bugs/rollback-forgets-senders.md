# A rollback did not undo a rename whose attribute had been removed

**Found by** an independent tester (a model), following up leads on edits and time.

**How it showed.** An input was renamed, and a later deploy tidied the attribute away. A rollback to the first program removed one input and added
another, and a named sender's lines entered twice.

**Cause.** Only the attributes of the two programs said what had been renamed.

**Fix.** The ledger keeps a lineage beside each archived program: the present name of each component that no longer has its own, or that it is gone.
Every deploy updates them. The deploying host asks for it, and puts the matching into the record, so no verdict reads the archive.

**What failed.** An id for each component would have to be stored with each program, for all 10,000, and could not be part of its hash. Differences by
name are as exact, and mostly empty.

The first fix passed its test, but the tester's script still failed: the test asked the ledger for the lineage itself, and no host did. The request is now made, and an end-to-end test covers it.

Programs that were replaced before format 3 have no lineage: see [rollback-over-upgrade.md](rollback-over-upgrade.md).

**Test.** `TestRenamesAndRollbacksChangeNoOutput` and `TestARollbackUndoesARenameThatWasTidiedAway`, which failed before.
