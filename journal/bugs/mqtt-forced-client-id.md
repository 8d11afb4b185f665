# A broker that forces client identifiers defeats `mqtt_in` (open)

**Found by** an independent tester (a model).

**How it shows.** With Mosquitto's `use_username_as_clientid`, the input gets almost nothing, and blames restarts of the broker.

**Cause.** Hosts also connect as guests, with random identifiers and no session: to probe the broker, to read its version and uptime, and for `mqtt_out`.
Such a broker gives them all the input's identifier, so each evicts the input and ends its session.

**Fix.** None. Give Bodyline a listener without that setting. These were weighed, and not built:

| Option | Why not |
|---|---|
| No guests | A host that does not run the input could not probe the broker, and each block would need its own login. |
| Guests that keep the session | They would still evict the input, and be sent its messages. |
| Refuse such a broker, known by the identifier that it assigns to a guest without one | Some brokers refuse an empty identifier, and it would save no message. |

**Test.** `TestASessionLastsAtABrokerThatNamesClientsByTheirLogin`, marked to fail.
