# An edit between overlapping topics can double a message at a broker of MQTT 3.1.1

**Found by** a review of the manual (by a model).

**How it showed.** An edit changed an input's topic from `b/c` to `b/+`. A message that was published while both subscriptions stood counted twice, and nothing was reported.

**Cause.** The new filter was added before the old one went, so that nothing was missed. A broker may send a copy for each, and MQTT 3.1.1 does not say for which filter a message came.

**Fix.** The deploy asks, the old filter goes first, and the gap is listed as a possible loss. [No subscriptions overlap](../mqtt-no-overlaps.md) has the options.

**Test.** `TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker`, which was marked to fail.

## At version 5

**Found by** an independent tester (a model). A deploy can store its question only from version 6, but an upgraded host swaps at once. So during an upgrade such an edit missed messages unasked.

**Fix.** An upgraded host refuses that deploy until the version has risen. To subscribe first at version 5 would bring back the code for copies, and the duplicates.
A host of the earlier release cannot know to refuse. If it takes the deploy while an upgraded one runs the input, the gap is only listed.
That is still open, and the changelog says to deploy through an upgraded host. We first took it for a limit, since the owner can no longer be asked.
An independent reviewer (a model) noted that the input could keep its old topic and raise a trouble until the owner confirms, and that `3b4e5495` itself misses nothing at a broker of MQTT 5. No test shows it, since that needs a host of the earlier release.

**Test.** `TestAnEditBetweenOverlappingTopicsIsRefusedUntilTheBodyCanAsk` failed before.
