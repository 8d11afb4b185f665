# One harmless edit sent the answers under way to `errors`

**Found by** an independent tester (a model), on the fix for [edited connectors](payload-read-by-new-program.md), which brought it.

**How it showed.** `url_path` used `const.home.city`, and `emit` used `const.home.offset`. A deploy changed a third field, and the answer under way failed.
So did an edit of `zone` alone, if `url_path` had `date(now)`.

**Cause.** Both halves of the stamp came from the trace that fingerprints state, which has the whole of each constant, and the zone.

**Fix.** Stamps have their own trace, `expr.Env.Gist`, with only the part of a constant that a path selects. The zone counts only for the way of reading. Stored fingerprints are as they were.

**Cost.** None. [A table that is indexed by a value](shared-table-fails-answers.md) took another fix.

**Test.** `TestOneEditOfAConstantOrTheZoneKeepsAnAnswerUnderWay`, which failed before.
