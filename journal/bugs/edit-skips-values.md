# Editing a busy effect skipped values that it had never tried

**Found by** two independent testers (models), on effects and live edits.

**How it showed.** An edit of `timeout` left out 2 to 36 values in the middle. After a rename even the finished ones stayed in doubt.

**Cause.** A deploy ended the tenure as if its host were lost. The host's later report could mark a value as not done, but not put it back, and it looked for
doubts under the old name.

**Fix.** The tenure is left [closing](../effects.md#closing), and is addressed by its number. The same mistake was in `remove`, whose plan leaves the member
out: the plan now lists it among `Closers`, and the removal waits for it.

**Cost.** A removal waits for the action under way, and up to a second more.

**Test.** `TestABusyEffectKeepsOrderAndAnswersThroughEditsMovesAndRestarts` on real hosts, which failed before, as did
`TestARemovedHostFinishesItsActionUnlessItIsLost`; and `TestEditsSkipNoValueAndDropNoAnswer`.
