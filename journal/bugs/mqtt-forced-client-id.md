# A broker that forces client identifiers defeated `mqtt_in`

**Found by** an independent tester (a model).

**How it shows.** With Mosquitto's `use_username_as_clientid`, the input gets almost nothing, and blames restarts of the broker.

**Cause.** Hosts also connect as guests, with random identifiers and no session: to probe the broker, to read its version and uptime, and for `mqtt_out`.
Such a broker gives them all the input's identifier, so each evicts the input and ends its session.

**Weighed at first, and not built:**

| Option | Why not |
|---|---|
| No guests | A host that does not run the input could not probe the broker, and each block would need its own login. |
| Guests that keep the session | They would still evict the input, and be sent its messages. |
| Refuse such a broker, known by the identifier that it assigns to a guest without one | Some brokers refuse an empty identifier, and it would save no message. |

**Fix.** The input's probe opens two guests. If the second evicts the first, the input is not placed, and `status` names the setting. This asks the broker for nothing unusual.

**Cost.** One more connection for each probe.

**Test.** `TestABrokerThatNamesClientsByTheirLoginIsRefused`.
