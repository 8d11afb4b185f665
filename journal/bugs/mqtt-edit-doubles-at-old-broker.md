# An edit between overlapping topics can double a message at a broker of MQTT 3.1.1

**Found by** a review of the manual (by a model).

**How it showed.** An edit changed an input's topic from `b/c` to `b/+`. A message that was published while both subscriptions stood counted twice, and nothing was reported.

**Cause.** The new filter was added before the old one went, so that nothing was missed. A broker may send a copy for each, and MQTT 3.1.1 does not say for which filter a message came.

**Fix.** The deploy asks, the old filter goes first, and the gap is listed as a possible loss. [No subscriptions overlap](../mqtt-no-overlaps.md) has the options.

**Test.** `TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker`, which was marked to fail.

## At version 5

**Found by** an independent tester (a model). A deploy can store its question only from version 6, but an upgraded host swaps at once. So during an upgrade such an edit missed messages unasked.

**Fix.** An upgraded host refuses that deploy until the version has risen. To subscribe first at version 5 would bring back the code for copies, and the duplicates.

**Test.** `TestAnEditBetweenOverlappingTopicsIsRefusedUntilTheBodyCanAsk` failed before.

### Through a host of the earlier release

That host cannot know to refuse. If it took the deploy while an upgraded one ran the input, the gap was only listed. We first took that for a limit, since the owner can no longer be asked.
An independent reviewer (a model) noted that the input could keep its old topic, and that `3b4e5495` itself misses nothing at a broker of MQTT 5.

**Fix.** A program's language shows whether its deploy could ask. If it could not, the input keeps each subscription that the edit would replace, passes only what the new topics match, and reports that, which fails `health`.
The next deploy at version 6 reads the input's bookmark, asks, and starts the input anew. Subscriptions that overlap each other cannot be kept, so such an input waits for that deploy.

The bookmark also showed a way round the question at version 6: from `b/c` to another topic and on to `b/+`, while the input had no host. That asks now too.

| Option | Why not |
|---|---|
| The leader refuses | It may be of the earlier release too. |
| The input stops until then | Its other topics would wait, and lose their messages at QoS 0. |
| Any deploy at version 6 counts as the answer | It needs no bookmark, but an unrelated deploy would miss messages unasked. |

**Cost.** Until then a wider topic brings only the retained messages of what it adds. A deploy over a program with such an input asks the leader one more question.

**Tests.** `TestAnEditThatNobodyConfirmedKeepsTheEarlierTopic` failed before. `TestADeployAsksAboutATopicThatTheSessionStillHas` has the question, and `TestAnOverlappingEditAmidAnUpgradeWaitsToBeConfirmed` plays it all with the released binary.
