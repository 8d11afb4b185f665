# After a wider type, `request` in an `emit` was another value

**Found by** an independent tester (a model), on effects.

**How it showed.** An enum gained a member that sorts first, and the answer for "hall" was emitted for "attic".

**Cause.** The order kept the request as bare bytes, and the answer was read with whatever type the input had by then.

**Fix.** The bytes now name their type (`device/cause.go`), and are converted as they are read. After a rollback a value that still fits is narrowed, and one
that does not goes to `errors`.

**What failed.** A typed field would let the ledger widen it. But an order's type is part of each stored program, so running programs would not get the fix, and
two ways to build an effect would have to stay.

**Cost.** Each order of `http`, `request`, `notify` and `exec` carries its value and that value's type, and `errors` and `losses` show them as `request`. A
deploy [asks about orders of format 2](upgrade-misreads-waiting-action.md), which name no type.

**Test.** `TestAWaitingValueKeepsItsMeaningThroughAnEdit`, which failed before.
