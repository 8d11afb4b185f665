# A late answer reached `errors` as an internal record

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** The entry for [a late answer](answer-lost.md) of a `request` had empty fields of MQTT, such as `packet` and `topic`, and a `request` in base 64 that nobody could read.

**Cause.** The host attached the result as the kind saves it for its own use.

**Fix.** The kind now gives the entry's value: `payload`, or else `binary` or `oversize`, and as `request` the value that asked, if that was kept.

**What lost.** Showing what `emit` would give. That can fail, and the entry must have the whole answer.

**Cost.** None.

**Test.** `TestALateAnswerIsReportedWithTheValueThatAskedForIt`, which failed before.

**The same for orders.** The entry for a failed action, and a doubt in `losses`, had the saved order, such as an `exec`'s `args` and `stdin`, with the value encoded within `request`.
The kind now decodes that field too. The order's other fields stay, since they say what was to be sent. `TestAFailedActionIsReportedWithItsValue` failed before.
An answer that cannot be read is shown as a late one is. A source's unreadable payload still has the saved record, with the payload as text under `payload`.
