# A late answer reached `errors` as an internal record

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** The entry for [a late answer](answer-lost.md) of a `request` had empty fields of MQTT, such as `packet` and `topic`, and a `request` in base 64 that nobody could read.

**Cause.** The host attached the result as the kind saves it for its own use.

**Fix.** The kind now gives the entry's value: `payload`, or else `binary` or `oversize`, and as `request` the value that asked, if that was kept.

**What lost.** Showing what `emit` would give. That can fail, and the entry must have the whole answer.

**Cost.** None. The entries for a failed action and for an unreadable payload still have the saved record.

**Test.** `TestALateAnswerIsReportedWithTheValueThatAskedForIt`, which failed before.
