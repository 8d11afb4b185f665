# An edit between overlapping topics can double a message at a broker of MQTT 3.1.1

**Found by** a review of the manual (by a model).

**How it showed.** An edit changed an input's topic from `b/c` to `b/+`. A message that was published while both subscriptions stood counted twice, and nothing was reported.

**Cause.** The new filter is added before the old one goes, so that nothing is missed. A broker may send a copy for each, and MQTT 3.1.1 does not say for which filter a message came.

**Why one session cannot prevent it.** MQTT has no request that swaps filters, so for a moment both stand or neither does. With neither, a message is lost. With both, one message that is copied is the same bytes as two equal pulses that were queued just before.
Sending both requests in one write would shorten that moment, but a broker may serve a publisher between them.

**What was done.** Both count, since the queue is far longer than that moment. An equal message that directly follows another, on a topic of both filters, is reported in `errors` with its payload.

**Still open.** A review of the tests (by a model) saw a design that has not been tried. The new filter could get a session of its own, which ignores the topics that the old one brings. The connection then tells for which filter a message came.
That would cost a connection, and the old filter would have to stay.

**Cost.** True equal pulses are reported too, until the queue has emptied after such an edit.

**Test.** `TestAnEditBetweenOverlappingTopicsReportsWhatAnOldBrokerMayHaveDoubled`, which failed before. `TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker` demands a single delivery, and is marked to fail.
