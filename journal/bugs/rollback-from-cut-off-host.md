# `rollback` and `offer --add` built on the old state of a host that was cut off

**Found by** two independent testers (models), on the tools for operators and on edits.

**How it showed.** With v4 running, `rollback` on a host that had been cut off since v2 deployed v1. `offer --add` there brought back a dropped capability. `program` printed v2 with no warning.

**Cause.** Without a leader, a member answered questions from its own copy and did not say so. The command built its write on that, and the client then took the write to a member with a majority.

**Fix.** `previous` is resolved only by a leader that has just saved a barrier, so the client moves on for the question too. `offer` sends only what it adds and drops. `program` still answers without a majority, which an owner needs most then, and says that it may be out of date.

**Cost.** A commit for `program previous`, which now needs a majority.

**Test.** `TestAHostThatIsBehindBuildsOnTheBodysPresentState`, which failed before.
