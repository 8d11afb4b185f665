# `set` of one setting put back old values of the others

**Found by** an independent tester (a model), on the tools for operators.

**How it showed.** `set limit` on a host that had just started turned `strict-roll-call` off again, for the whole Body.

**Cause.** The handler copied all settings from the member's View, which was the one from its folder, and submitted them whole.

**Fix.** Every change first brings the View up to date, and the leader refuses it if its subject has changed since; the handler then runs again ([callers](../callers.md)). So the record keeps its form.

**Cost.** One more round trip to the leader for each such request.

**Test.** `TestAHostThatIsBehindBuildsOnTheBodysPresentState` and `TestACommandIsStaleIfWhatItReplacesMayHaveChangedSince`.
