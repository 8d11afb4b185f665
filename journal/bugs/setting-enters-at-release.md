# A setting that waited at the broker entered at a release

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** `announce` was removed from a variable, a setting was published at an outside broker, and a backup from before the removal was restored. The variable was set in the held Body. At `release`, the published setting replaced that value.

**Cause.** The restored program has the input, and an input keeps its session through a recovery. A message counts from when the Body saves it, and a held Body reads none.
On real hosts the result was the same without the removal, with the setting published after the old Body had died.

**Why it is unchanged.** MQTT does not say when a message was published, so the Body cannot tell whether this one is older than the other value. To drop the queue would lose the settings that were made during an outage, which [count by design](../../docs/mqtt.md#retained-messages).
Ending the session when `announce` is removed was not tried, since it would leave the case without a removal as it is.
