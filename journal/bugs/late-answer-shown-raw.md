# A late answer reached `errors` as an internal record

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** The entry for [a late answer](answer-lost.md) of a `request` had empty fields of MQTT, such as `packet` and `topic`, and a `request` in base 64 that nobody could read.

**Cause.** The host attached the result as the kind saves it for its own use.

**Fix.** The kind now gives the entry's value: `payload`, or else `binary` or `oversize`, and as `request` the value that asked, if that was kept.

**What lost.** Showing what `emit` would give. That can fail, and the entry must have the whole answer.

**Cost.** None.

**Test.** `TestALateAnswerIsReportedWithTheValueThatAskedForIt`, which failed before.

**Still open.** The manual says that `errors` has the value that made a component fail. The entry for a failed action has the saved order instead, such as an `exec`'s `args` and `stdin`,
with the value encoded within `request`. `TestAFailedActionIsReportedWithItsValue` is marked.
The entry for an unreadable payload has the saved record too. That breaks no promise, since the payload is there as text, under `payload`, so it has no marked test.
