# The Body as the home's MQTT broker

## The problem

Devices speak MQTT to one broker. When that machine died in a trial, the Body kept its majority and every automation stopped. Five seconds
of it lost up to 2,845 of 4,833 acknowledged messages. Without faults, the path through Mosquitto took two commits in turn, and held 2,500 messages a second.

So the Body becomes the broker. The design aims at:

- one commit from a device's publish to the next device, and an acknowledgement that means saved on a majority;
- 40,000 messages a second, 20,000 retained topics, and a subscriber that reads nothing holding up nobody;
- connections to surviving hosts that notice nothing of an election but a wait;
- no cost and no visible change for a Body that does not use it.

## The design

```text
device     listener (any host)      broker (beside the leader)      holders      listener       device
  │─ PUBLISH ─▶│                              │                        │            │             │
  │            │── a wave of events ─────────▶│                        │            │             │
  │            │                              │── one step: keys ─────▶│            │             │
  │            │                              │◀─ a majority synced ───│            │             │
  │◀─ PUBACK ──│◀── a batch of orders ────────│── a batch of orders ───────────────▶│── PUBLISH ─▶│
```

| Package | Job |
|---|---|
| `host/listener` | Sockets, packets, passwords and keep-alives. It saves nothing and decides nothing about sessions. |
| `core/brokerlink` | Events, orders, and the channel that carries each exactly once across elections |
| `core/broker` | All of MQTT's rules, as a keyed component without I/O |
| `record.BrokerStep` | What the log holds: changed keys. The judge stores them and knows nothing of MQTT. |

**The broker is a keyed component that always runs beside the leader.** Like any component, it takes inputs and answers with a step of changed keys.
Its keys are in folders of their own, so deploys and rollbacks never touch them, while checkpoints, snapshots, backups and `recover` carry them with no further code.
A leader makes it only when a listener speaks or it has stored something. A new leader reads the sessions and subscriptions, but no queue and no retained message.

**The link hides elections.** A listener numbers its events, and the step that takes them saves the count. The broker numbers its batches of orders, and the step
that makes a batch saves it too, until the listener confirms it. After an election each side repeats what is unconfirmed, and the other drops what it has.
So MQTT's rules are written once, for a broker that never fails. Even QoS 0 loses nothing in an election, and nothing is sent twice on a living connection.

**Each connection has a number that fences it:** its listener's id and a serial number. The saved connect puts that in the session, and the broker ignores
events under any other. A paused host can therefore neither acknowledge for, nor publish the will of, a device that has moved on.

**A listener that stays away for five seconds is forgotten,** and the wills of its connections are published, once, because that is one step too.
A device that comes back sooner takes its session over without a will. A forgotten listener that returns is told so, and closes its connections.

**Queues are paged.** All that one step adds to a queue is one key, so a flood costs a few keys for each step rather than for each message. A message of up to 512 bytes is
copied into each queue. A larger one is stored once and counted. A session has two queues, of what waits and of what is in flight, and a subscriber that keeps up never uses the first.

**Retained messages are read lazily.** A subscription puts one marker in the session's queue. When that comes to the front, the broker walks the stored topics a page at a
time, as the client makes room. Messages that were retained after the subscription are passed over, since they follow in the queue. So `#` over 20,000 topics is never one long piece of work.

**Work is bounded for each step.** Ending a session, forgetting a listener and draining a queue all go through one list of sessions to tend, under one budget.

**Sessions belong to a user.** Two users with the same client id have two sessions. Otherwise a user who is limited to one topic could read or erase another's queue.

**A port serves one Body.** A device names no Body, so a shared port would have to choose by user name, and a guest Body could then claim a name and take another's devices.

## Options that lost

These were judged by reading the code, not by building them.

| Option | Why it lost |
|---|---|
| A hidden component in the program's graph | There is no graph without a program. Plans, deploys, rollbacks, reports and the page all number components, and each would need an exception. `Context` has no scan of keys. A runner away from the leader adds a round trip, and must be restarted by every plan. |
| Logging events, and running the broker in the judge on every replica | It writes the least. But a released version fixes the judge for good, so every mistake in MQTT's rules would be permanent. Matching would run four times, and hosts without a replica would still need the link. |
| Sessions in `Metadata` | Every checkpoint writes it whole on the loop: 10,000 named senders took 20 ms. |
| Listeners watch one outbox, and disconnect after a gap | Every host would get every message, and an election could cost each device its retry wait, which is 10 s for Tasmota. |
| Orders that are not saved, and are worked out again after an election | It saves log bytes, but needs a second set of rules for each kind of packet, and loses QoS 0, which most devices use. |
| A key for each queued message | Two writes and a tombstone for each message and subscriber, on every replica. |
| Copying the matching retained messages into the queue at once | One `#` would read and log the whole table in one turn of the loop. |
| Embedding a whole broker, such as mochi-mqtt's, behind hooks | It acknowledges from its own memory, on its own goroutines and clocks. |
| Paho's two packet packages | They are already dependencies, but have separate types for 3.1.1 and 5, so the listener would be written twice. mochi-mqtt's `packets` has one. |
