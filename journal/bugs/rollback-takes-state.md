# A `renamed_from` that stayed in the file acted again in a rollback

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** `total` became `gas_total`, and a new `total` reached 700. `gas_total` was removed and rolled back. It then held 700, and `total`
began at 0.

**Cause.** A rollback was matched like any deploy, by attributes that had been written for another predecessor.

**Fix.** A rollback is matched by the [lineage](rollback-forgets-senders.md) of the program that it goes back to. For one that format 2 archived, a
`renamed_from` takes no name that the program still has.

**Test.** `TestARollbackGivesNoComponentAnothersState`, which failed before.
