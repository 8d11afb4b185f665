# Overlapping topics bring a message twice from some brokers (open)

**Found by** an independent tester (a model), on clients and connectors.

**How it shows.** With `topics = ["tele/+/POWER", "tele/meter/#"]`, at Mosquitto with `allow_duplicate_messages true`, 1 to 5 each came twice, and nothing was reported. MQTT lets any broker do that.
By the code, the same holds for a moment at an edit whose old and new topics overlap.

**Cause.** An input whose filters overlap speaks 3.1.1, and relies on the broker to send one copy.

**Fix.** None. Use topics that do not overlap, or one wider topic and a `filter`. These were weighed, and not built:

| Option | Why not |
|---|---|
| Drop a twin that has the next packet number | Copies with QoS 0 have no number. After an edit or a broker's crash, the session may have had only one of the filters, and a second press of a button would be lost. |
| Subscribe to one filter that covers both | It brings other devices' messages, which can fill the broker's queue, and an ACL may refuse it. |
| Subscription identifiers of version 5 | The likeliest way. Existing sessions and their queues have none, and the input must know which filters stood when each message was queued. |

**Test.** `TestOverlappingFiltersBringAMessageOnceFromABrokerThatCopiesIt`, marked to fail.
