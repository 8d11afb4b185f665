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

**Each connection has a number that fences it:** its listener's id and a serial number. The saved connect puts that in the session, and the broker answers
no other. A new connection [waits for the old one's last words](bugs/broker-takeover-drops-last-words.md). A paused host can therefore neither acknowledge for, nor publish the will of, a device that has moved on.

**A listener that stays away for five seconds is forgotten,** and the wills of its connections are published, once, because that is one step too.
A device that comes back sooner takes its session over without a will, and [finds its messages kept](broker-failover.md). A forgotten listener that returns is told so, and closes its connections.

**Queues are paged.** All that one step adds to a queue is one key, so a flood costs a few keys for each step rather than for each message. A message of up to 512 bytes is
copied into each queue. A larger one is stored once and counted. A session has two queues, of what waits and of what is in flight, and a subscriber that keeps up never uses the first.

**Retained messages are read lazily.** A subscription puts one marker in the session's queue. When that comes to the front, the broker walks the stored topics a page at a
time, as the client makes room. Messages that were retained after the subscription are passed over, since they follow in the queue. So `#` over 20,000 topics is never one long piece of work.

**Work is bounded for each step.** Ending a session, forgetting a listener and draining a queue all go through one list of sessions to tend, under one budget.

**A component is a session without a connection.** An `mqtt_in` or `mqtt_out` without `broker` has no tenure. The broker's step appends to its inbox, or confirms its outbox, in the record that changes the broker's keys.
That is exactly once, with no claim. The broker reads outboxes before they are saved, and the leader keeps the entry open for the runners. So one commit covers the device's message, the program and the reply
(`TestOneCommitCoversAMessageTheProgramAndItsReply`).

**A flood waits for the program.** While `limits.Paths` finds an input behind, a client that floods it is not read. With a program that took 160 messages of 4 KB a second, the backlog after eight seconds fell from 53,751 messages to 72 (one run each).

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
| Closing the connection of a 3.1.1 client at a forbidden message | It was built, so that an acknowledgement would always mean saved, and it [wedged such devices](bugs/broker-clients-with-quirks.md). |
| Having an `mqtt_out` wait for a subscriber that is behind | One slow dashboard would delay every lamp on that output. A reader [borrows room](bugs/broker-output-overflows-subscriber.md) instead. |
| Holding back a flooding client's events in the broker | A listener's events are one ordered channel, so its other clients would wait too. The broker has the listener rest that socket instead, for a second at most. |

mochi-mqtt's `packets` needed three guards. It panics on a SUBSCRIBE of version 5 that is cut short, overlooks the reason in a DISCONNECT of one byte, and refuses an empty will or password.

## First timings

Nothing had been tuned or profiled. Three hosts had a core each, and the load shared those three cores. The machine's other cores and its disk were busy with other tests, so the tails say little.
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

## Bursts

Three hosts had a core each and `GOMEMLIMIT=96MiB`, which is what a host of 128 MiB sets itself; nothing enforced the 128. The load was a throwaway program on a fourth core, and the machine's load average was about 50, so the tails are pessimistic.
Three other devices sent 100 QoS 1 messages a second each, from each host to the next. Cells give the time, those devices' p99, and the largest host's peak memory. Each is one run, unless it is a range of three. Runs marked * had no `GOMEMLIMIT`.

| Burst | At that size | At ten times |
|---|---|---|
| 1,000 connections at one host, each with a will, a retained birth message and a wildcard subscription | 0.18–0.33 s; 43–94 ms; 87 MiB | At three times: 0.75 s; 250 ms; 133 MiB |
| Retaining 20,000 topics | 0.32 s; 38 ms; 53 MiB* | 4.1 s; 81 ms; 124 MiB |
| Reading them by one filter | 0.49 s; 69 ms; 66 MiB* | 1.9 s; 52 ms; 127 MiB |
| 50,000 messages to a reader | 0.58 s; 22 ms; 62 MiB* | 5.6 s; 13 ms; 90 MiB |
| The same to a subscriber that reads nothing | 0.51 s; 16 ms; 47 MiB* | 3.4 s; 25 ms; 76 MiB |
| 20 payloads of 2 MB | 0.75 s; 99 ms; 106 MiB | 6.1 s; 72 ms; 111 MiB |

Ten times the connections are past the limit for one user at one host, with 20,000 open files.

The connections first gave a p99 of 162–222 ms, and about 1 s at three times. Each wildcard subscription read a whole page of retained topics and sorted the ledger's recent changes for it, which was two thirds of the leader's time.
A first page of four topics brought that to the figures above. Letting only 64 connections into the log at once (`5f89e3d8`) lowered the median at three times from 54 to 13 ms, left the p99 much as it was, and slowed the crowd by a third, so it was removed.

## How it is checked

Package `mqttmodel` is a home's clients without I/O, which judge what they receive: order, exactly once at QoS 2 and through a program, wills, retained messages, and acknowledgements without a majority.
Three drivers run the same clients: a seeded test of the broker and its links, `bodylab sim --mqtt`, and `bodylab chaos --mqtt` on real hosts.
The last two each catch seven of its mutants, and the eighth has been tried only in the simulator. One build holds them all, and the program's name chooses one, because seven builds took 12 minutes of processor time.
The real hosts took from 5 to 88 s to catch one, so CI plants them only in the simulator.

Devices keep their small Receive Maximum to the end, unless one is still getting messages through it when the time is up. For a while they all gave it up once the home was quiet (`ac7f4506`), since at a distance they need minutes to catch up.
That hid the eighth mutant, a window that never opens again: 24 seeds of `chaos` missed it, and 8 of them now catch it. Simply waiting while messages trickled took one run past 1,400 simulated seconds, and past the simulator's budget of events.

With MQTT traffic, 800 seeds of all stories broke no promise of safety, and three had a [late recovery on uplinks of 2 Mbit/s](bugs/late-recoveries.md#mqtt-traffic-on-a-narrow-link). Real hosts passed 35 episodes drawn from every fault.
The story `full-body` does not suit these clients: they count any refusal as false, and in one seed the full Body rightly refused one.

That a kept command arrives or is reported is checked by scripted tests, and not by those clients. `testdata/tables.txt` pins the stored tables, and [Paho's interoperability suites pass](broker-access.md).

## Not built yet

- Settling a recovered queue message by message.
- `$SYS` topics.
- Large payloads as blobs. They travel in the log, hence the limit of 4 MiB.

Steady traffic has since been [tuned](device-path.md). These leads remain:

- A connection costs its listener about 280 µs and 30 to 40 KiB. That is now the larger part of a crowd's burst. It has a goroutine and a coroutine, whose stacks grow because a `packets.Packet` takes 0.8 KiB in several nested frames.
- An acknowledgement that nothing follows for half a second takes a second commit, and so does a lone QoS 0 delivery.
- A new leader reads all sessions at once, and their terms are JSON, which is written anew at each connect and disconnect.

## The room for queues in full

Each session's *own part* is 1/16 of the Body's `limit`, which makes 256 MiB by default, and at least 1 MiB. A message counts 64 bytes more than its size.

Past its room, a delivery at QoS 0 is dropped and reported. One above that makes the session *overflow*: the client gets all earlier messages, and is then disconnected and told that no session is present. So a session that goes on has lost no acknowledged message for want of room.

| Case | Room |
|---|---|
| The subscriber has taken a message in the last 30 seconds | It may borrow until the Body is 7/8 full, and overflows if other work fills 15/16. |
| It also gets an output's values that are over a second old | Those only move within the Body, so they have room up to 9/8 of the `limit`. Past that, an output that is emptying the Body waits. |
| The broker has 7/16 of the `limit` without loans, and over six queues pass 256 KiB | Those share 3/8 of the `limit`, with at least 1 MiB each, so very many can fill the Body. Longer ones overflow, unless they are being read. |
| An output publishes above QoS 0 to an `mqtt_in` that feeds what fills the Body | It waits, with a report, unless that input leads back to it, so that a loop can end. At four times the `limit` it waits for every full input, until you raise the `limit` or break the loop. |
| The Body or its disks are full | Queues may grow by two more parts in all, or 16 MiB on full disks. Then a subscriber that is 256 KiB behind, or away while the broker has 7/16 of the `limit`, has its messages refused, held in their output or, at QoS 0, dropped. The report names it. |
