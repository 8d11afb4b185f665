# A rollback over a `migrate` kept the migrated state

**Found by** an independent tester (a model), on live edits and timers.

**How it showed.** 21.5 degrees were migrated to 215 tenths. `rollback` said that the state widens from int to float, and went on from 215 degrees.

**Cause.** Only types were compared, and an int fits a float.

**Fix.** Each archived program's lineage lists the components that have been migrated since, and a rollback asks to discard those whatever their
types. Where no lineage is known, as when the old file is deployed again, a state is not widened by a deploy that also drops or replaces its `migrate`
without running one.

**What failed.** Comparing the two `migrate` attributes alone misses one that was tidied away in between, and types that have come to be equal again.

**Cost.** Removing a `migrate` and widening in one deploy now asks. Two deploys do not.

**Test.** `TestGoingBackOverAMigrateAsks`, which failed before.
