# Overlapping topics brought a message twice from some brokers

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** With `topics = ["tele/+/POWER", "tele/meter/#"]`, at Mosquitto with `allow_duplicate_messages true`, 1 to 5 each came twice, and nothing was reported. MQTT lets any broker do that.
By the code, the same holds for a moment at an edit whose old and new topics overlap.

**Cause.** An input whose filters overlap spoke 3.1.1, and relied on the broker to send one copy. Mosquitto 2.1 sends them all by default.

**Weighed at first, and not built:**

| Option | Why not |
|---|---|
| Drop a twin that has the next packet number | Copies with QoS 0 have no number. After an edit or a broker's crash, the session may have had only one of the filters, and a second press of a button would be lost. |
| Subscribe to one filter that covers both | It brings other devices' messages, which can fill the broker's queue, and an ACL may refuse it. |
| Subscription identifiers of version 5 | The likeliest way. Existing sessions and their queues have none, and the input must know which filters stood when each message was queued. |

**Fix.** A filter that another covers is not subscribed. The rest get subscription identifiers. A run of equal messages is one message, until an identifier comes again or every matching filter has had its copy.
The run is saved state, so a move between two copies changes nothing. An edit that drops an overlapping filter ends the run while both still stand. A broker without identifiers is refused if filters overlap in part.

**What failed.** The first version needed no state: it kept only the copy for the oldest matching filter. An independent tester (a model) found that it lost five of five messages after a restart of Mosquitto 2.0.11,
which queues a single copy for a restored session, with either identifier. The same tester found doubles at the upgrade, when old subscriptions have no identifier yet.
There a twin that skips no packet number is now a copy, at a broker that is known as Mosquitto or has been seen to skip numbers.

**Cost.** A message that matches two filters is saved twice, each time after a short notice. Others cost nothing more.

**Tests.** `TestOverlappingFiltersBringAMessageOnceFromABrokerThatCopiesIt`, which failed before, and those in `copies_test.go`.

**A later loss.** The upgrade's test once counted 587 of 588 equal pulses on a loaded machine, and then passed 650 times. By reading, a pause in the publisher was enough: the last message before the renewal had no identifiers,
the next had only identifiers, and by then the stand-ins had raised the number of possible copies, so the two passed for one run. The renewal now ends the run. `TestAnEqualMessageAfterTheRenewalOfSubscriptionsIsNew` publishes at that very step, and failed before.

**Since then** such topics [are refused](../mqtt-no-overlaps.md), and this code and its tests are gone. They are in `3b4e5495`.
