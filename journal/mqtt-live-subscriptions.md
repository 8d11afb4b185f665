# An input's session carries only new messages

**Decision.** In MQTT 5 an `mqtt_in` subscribes with Retain As Published and Retain Handling 2. Its session then has no replays of retained messages, and each message says whether its publisher retained it.
A short second connection, a *guest*, fetches the retained messages. One counts if it differs from the last retained message that the input knows of.

## The problem

With plain subscriptions a replay and the queue share one connection, and a new message never says whether it was retained. The input had to guess, and three bugs came of it:
[a stale value counted again](bugs/stale-retained.md), [a replay overtook the queue](bugs/retained-overtakes-queue.md), and [a changed value never counted](bugs/retained-lost-behind-acl.md).

| Option | Outcome |
|---|---|
| Judge a replay by its QoS, a Bloom filter of payloads and a count of breaks | Wrong for QoS 0 and after any break. It remains for 3.1.1, where nothing better exists. |
| Retain As Published alone | New messages look like replays. We wrongly concluded that the option was useless, having overlooked Retain Handling. |
| A lasting second connection that watches the flags | It took half of a `$share/` group's messages. The guest never subscribes to those. |
| Refuse 3.1.1 brokers unless `retained` is set | It would stop every default input at Aedes and NATS. |

## Finding the end of the queue

A fetched message must follow all that the session had when it was fetched, or a message that was retained just then would count twice. MQTT marks no such place.

| Test | Outcome |
|---|---|
| Wait for a message of the input's own | Only Mosquitto gives one, and a full queue drops it. |
| A ping is answered with everything acknowledged | Sound, and used first. It never passes under steady traffic. |
| Fewer messages are unacknowledged than ever were at once | Built, and wrong. With a window of 2 on Mosquitto 2.1.4, a replay overtook 98 of 100 queued messages. The most that were ever unacknowledged is evidently no bound on the window. |
| A message comes while acknowledgements are withheld | Chosen as the second test. A broker queues only while its window is full. It pauses a long queue for about 50 ms in each 300. |

Aedes answers pings while it is still sending its queue. So at a broker other than Mosquitto, the input first waits for a pause of 100 ms, for at most 2 s.

## Sessions of format 3

Mosquitto 2.0 keeps a subscription's options when it is renewed, so each must be ended once. Messages between the end and the new subscription would be lost without a gap in the numbers.
So the input lists a possible loss. Before that it takes one last plain replay, from which it learns what is retained.

Up to `3b4e5495` a shared subscription, in a group of one, stood in meanwhile. That lost none of a pulse every millisecond, on Mosquitto 2.0.11, 2.0.20 and 2.1.4. It went when [overlapping subscriptions](mqtt-no-overlaps.md) did.

## Cost

Each start makes one more connection, and one request for each filter. Retained messages come a few round trips later, or 200 ms at other brokers.
Host CPU for each small message, from the broker to `bodyline recv`, on one host with four cores of a busy machine:

| Broker | `5e5ee99` | With this change and the fixes beside it |
|---|---|---|
| Mosquitto, three runs of 100,000 or 200,000 | 31 to 34 µs | 36 to 41 µs |
| Mosquitto with `$SYS` hidden, one run, which [confirms acknowledgements](bugs/mqtt-other-brokers.md) | 29 µs | 39 µs |
