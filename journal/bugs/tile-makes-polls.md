# Adding a tile turned an effect's actions into polls, and dropped them

**Found by** an independent tester (a model), on commands under faults.

**How it showed.** A pump's `exec` had ten doses waiting for its host. A deploy added only `tile "dose" {}`, and nine were never given.

**Cause.** Actions are polls if their answers are read, and a tile adds an output that reads them.

**Fix.** For that rule, a tile's output is no reader.

**Cost.** An effect that only a tile reads now works off all its ticks after an outage, unless it is `repeatable`.

**Test.** `TestATileMakesNoPollsOfActions`, which saw 6 of 20 doses before.

Since then, [only a `repeatable` effect polls](polls-pile-up.md). Being read now decides only whether a `script` may be on its path.
