# An edit between overlapping topics can double a message at a broker of MQTT 3.1.1

**Found by** a review of the manual (by a model).

**How it showed.** An edit changed an input's topic from `b/c` to `b/+`. A message that was published while both subscriptions stood counted twice, and nothing was reported.

**Cause.** The new filter was added before the old one went, so that nothing was missed. A broker may send a copy for each, and MQTT 3.1.1 does not say for which filter a message came.

**Fix.** The deploy asks, the old filter goes first, and the gap is listed as a possible loss. [No subscriptions overlap](../mqtt-no-overlaps.md) has the options.

**Test.** `TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker`, which was marked to fail.
