# Taking out an overlapping filter delivered messages twice

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 6 to 9 came twice, with 20 false reports of a lost one.

**Cause.** The protocol, and the numbers that a message may cost, were judged by the new filters while the session still had the old.

**The first fix.** Both go by the bookmark's filters, which keep the old ones until the first lull, or for a minute. Each message carries how many numbers it may have
cost.

**Cost.** Until then, a drop that is no larger than the spared copies is not seen.

**Test.** `TestChangingOverlappingFiltersLosesAndRepeatsNothing`, which failed before.

**The unseen drop.** After a message that was queued under both filters, a skipped number is a spared copy. After one that was queued later, it is a drop. A marker in the queue could show where the edit fell, but a queue that drops messages drops the marker too.
So such an edit now lists a possible loss. `TestTakingOutAnOverlappingFilterIsListedAsAPossibleLoss` failed before.

**Two more attempts.** A review of the tests (by a model) saw two designs that need no marker, and both were built and reverted. The filter that stays could get a new subscription identifier, which would date every later message. Or the old filter could stay, with the input ignoring what only it brings, so that the number of copies never changes.

| Commit | How it failed with Mosquitto |
|---|---|
| "Date messages after an edit by a new subscription identifier" | The drop stayed unseen in 5 runs of 5. Messages that come between the old filter's end and the renewal have the old identifier. |
| "Keep an overlapping filter that an edit takes out" | While the input was away, 150 messages on the unwanted topic filled a queue of 100. A wanted message was then lost, which arrives without this change. |

**Fix.** [No subscriptions overlap](../mqtt-no-overlaps.md) any more, so every skipped number is a drop. `TestADropShowsJustAfterAnOverlappingFilterIsTakenOut` plays one with a relay. The other tests above went with the feature.
