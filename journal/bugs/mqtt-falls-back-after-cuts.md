# Two broken connections made `mqtt_in` fall back to MQTT 3.1.1

**Found by** a fault run that cut the path to the broker at random.

**How it showed.** With overlapping topics, every message came twice for as long as the next connection lasted. The session also went back to plain subscriptions.

**Cause.** Some old brokers only hang up on a greeting in version 5. The client took two hang-ups, with an answer in 3.1.1 between them, as proof of such a broker. Two cuts give the same signs.

**Fix.** The broker must also hang up on a guest in version 5. That makes the guess rarer, but it stays a guess. So an input whose topics overlap never makes it: its probe has already required version 5.

| Option | Why not |
|---|---|
| Never fall back on a hang-up | Brokers that only hang up could not be used. |
| Never fall back once the session has had version 5 | An input would never connect again after its broker was replaced by such a one. |

**Cost.** One more connection each time that such a broker is dialled.

**Beside it.** Retained messages now come on a guest's connection, which did not watch for bursts. A broker dropped 2,200 of 5,000 with QoS 0 there, and `losses` listed nothing. It now lists a possible loss again.

**Tests.** `TestBrokenConnectionsDoNotPassForAnOldBroker` and `TestABurstOfRetainedMessagesWithQoS0IsAPossibleLoss`, which failed before.
