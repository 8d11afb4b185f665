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

**A component is a session without a connection.** An `mqtt_in` or `mqtt_out` without `broker` has no tenure. The broker's step appends to its inbox, or confirms its outbox, in the record that changes the broker's keys.
That is exactly once, with no claim. The broker reads outboxes before they are saved, and the leader keeps the entry open for the runners. So one commit covers the device's message, the program and the reply
(`TestOneCommitCoversAMessageTheProgramAndItsReply`).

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
| Acknowledging and dropping a forbidden message for clients of 3.1.1 | An acknowledgement would not mean saved. The price of closing instead is that a device with a lasting session repeats the message until the owner, who is told, allows it. |
| Having an `mqtt_out` wait for a subscriber that is behind | One slow dashboard would delay every lamp on that output. The price is a reported drop: with a limit of 64 MiB, a steady reader lost 912 of a backlog of 2,000 messages (10 MB). |

mochi-mqtt's `packets` needed three guards. It panics on a SUBSCRIBE of version 5 that is cut short, overlooks the reason in a DISCONNECT of one byte, and refuses an empty will or password.

## First timings

Nothing has been tuned or profiled. Three hosts had a core each, and the load shared those three cores. The machine's other cores and its disk were busy with other tests, so the tails say little.
200 devices each kept one 64-byte QoS 1 message in flight, at random times, and one subscriber checked the order. Latency counts from the scheduled time. The load was a throwaway program, and no peer was run.
Cells are medians of three runs of 3 s: p50 and p99 in ms, then the CPU of all hosts in µs a message.

| Messages a second | Broker alone | Through `mqtt_in`, a keyed `fold` and `mqtt_out` |
|---|---|---|
| 100 | 2.0, 4.4; 1,454 | 2.9, 9.0; 2,159 |
| 1,000 | 1.6, 7.0; 638 | 2.0, 10; 719 |
| 5,000 | 2.0, 56; 267 | 2.4, 63; 287 |
| 20,000 | 4.6, 68; 90 (one run) | 5.9, 63; 84 |
| 40,000 | Not held: 31,400 and 38,800 in two runs | Not held: 35,200 in one run |

At 500 a second through the program, clients of the other hosts saw a longest gap of 16 to 20 ms when the leader was killed, and 73 to 94 ms when it was paused (three runs each).

| Burst, one run each | Took | Other devices' p99 over 2 s |
|---|---|---|
| Retaining 20,000 topics; reading them by one filter | 0.13 s; 0.29 s | 27 ms; 67 ms |
| 1,000 connections, each with a wildcard subscription | 0.38 s | 149 ms |
| 50,000 messages to a reader; to one that reads only afterwards | 0.39 s; 0.36 s | 20 ms; 13 ms |
| 20 payloads of 2 MiB | 0.78 s | 100 ms, and the leader's peak memory reached 149 MiB |

## How it is checked

A seeded test drives the broker and its links through elections, cuts and lost listeners. The simulator plays five of its stories with MQTT traffic, and real hosts run Paho's and Mosquitto's clients through kills and pauses.
Twelve planted faults, such as forgetting QoS 2 identifiers or skipping the resend, each failed a test. They were planted once, and are not among the simulator's mutants.

Eclipse Paho's interoperability suites passed 9 of 10 tests for 3.1.1, and 22 of 27 for version 5.

| Failed | Why |
|---|---|
| `subscribe_failure`, in both | It needs one topic to be denied to anonymous clients, and there are no rules that deny. |
| `server_keep_alive`, `server_topic_alias` | The broker sets neither. |
| `request_response` | By reading: it waits for the wrong client's SUBACK, so its PUBLISH races the SUBSCRIBE. |
| `flow_control2` | The broker closed the socket while the client was still writing. It now waits a second first, and the test, rerun alone, passes. |

## Not built yet

- The address that follows a live host, with its resets of old connections, its privileges and a `.local` name.
- TLS and WebSocket.
- Importing Mosquitto's passwords, ACLs and retained messages. ACLs have no patterns and no denials, and anonymous clients cannot be limited.
- The broker on the page, in `bodyline up`, in metrics and in the first automation. `--mqtt` is not remembered.
- Keeping a command for a device with a clean session that a failover has cut off. What had waited for it is reported. What was already on its way at QoS 0, or came after its session ended, is not.
- A command to end a session, or to settle a recovered queue message by message. Users outlast the token or member that added them.
- `expiry` on an `mqtt_out` without `broker`. A slow program does not slow publishers; its backlog grows up to the Body's limit.
- Server Keep Alive, the server's topic aliases, `$SYS` topics, and passing a lost member's messages to the rest of its group.
- A sweep of expired messages, which now go only when they are read.
- Large payloads as blobs. They travel in the log, hence the limit of 4 MiB.
- Programs on the broker in the simulator, and lasting mutants there. Cuts between real hosts, MQTT.js and Node-RED are in no test.
- This path in `bench/`, and all tuning. 40,000 a second, the tails, the burst of connections and the memory for large payloads miss their aims.
  By reading, look first at the ledger's pages of keys, which walk all recent changes; the second commit for a lone acknowledgement; and a new leader's reading of all sessions at once.
