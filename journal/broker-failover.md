# Devices that a failover cuts off

## The problem

Tasmota, Shelly and Zigbee2MQTT use clean sessions and QoS 0. By MQTT's rules the broker forgets such a device with its connection, so a lamp misses every command between the loss of its host and its next SUBSCRIBE.
That is 10 s if its first retry fails. The first broker reported what had waited in its queue, and nothing of what was on its way or came after its five seconds of grace.

## The choice

**A session that is lost with its host is kept for a minute.** It counts as lost with its host if the listener was out of reach, had come back within the last second, or gave the connection up with the Body's address.
At first, so did one whose client had moved to another host without a DISCONNECT. That [was wrong](bugs/broker-guesses-failovers.md).

**A clean start then renews it, rather than ending it.** Its subscriptions become dormant: they gather messages, and let none out. The message at the front of the queue goes once a new subscription matches it, with that one's options.
That keeps the order, and needs no second queue. The price is that a message on a topic which the client no longer wants holds up the rest for two seconds.

**QoS 0 that was on its way is reported, and not repeated.** The broker already stored each batch of orders until its listener confirmed it. A batch with such a delivery is now confirmed 100 ms late,
so the stored batches hold all that may not have left the host. A Body with only QoS 1 and 2 pays nothing. A lone QoS 0 message costs one more commit, 250 ms later.

**A will is withheld if a new client id has come during the failover with the same user and will.** Clients that take a new id for each connection sent their birth message at once, and the old will followed five seconds later, which left them shown as offline.
Many devices may share a will, so each such newcomer stands for only one.

## Options that lost

These were judged by reading, not by building.

| Option | Why it lost |
|---|---|
| Sending the unconfirmed QoS 0 messages again | A toggle would act twice, and QoS 0 promises at most once. |
| Counting QoS 0 deliveries in the session | It adds a key to every step for each subscriber, and an event for each write. |
| Confirming batches at once | A host that dies between the confirmation and the socket would lose a message unreported. |
| Handing the messages over at the first SUBSCRIBE | Tasmota subscribes in three packets. |
| A longer grace, so that a retry after 10 s causes no will | Every device that is really gone would be shown as online for that long. A late one's birth message mends its state. |

**A wrong guess.** A lasting session first kept that minute's QoS 0 messages for good, so a lock that returned days later was unlocked. A tester (a model) found it. They now go when the minute does.

## Losses that went unreported

At first, some messages at QoS 0 were [still lost without a report](bugs/broker-qos0-losses-unreported.md).

## The rules in full

- **An acknowledgement means saved on a majority,** and a PINGRESP covers all that came before. No subscriber sees a message sooner. The exception is a [forbidden message](../docs/broker.md#refusals-and-reports) before version 5.
- **State outlives hosts.** Users, sessions, queues and retained messages survive the loss of a minority, power cuts, deploys and rollbacks, and [are in backups](../docs/broker.md#after-a-recovery).
- **Each publisher's messages arrive in order.** With lasting sessions, QoS 1 is at least once and QoS 2 exactly once, across hosts. A subscriber's PUBACK may take half a second to be saved, so that message can come again after a failover.
- **An acknowledged message reaches every lasting session** that subscribes above QoS 0 and is within [its own part](../docs/broker.md#queues). A slower subscriber holds up no client.
- **An election only makes clients wait.** Connections to the other hosts lose and repeat nothing, even at QoS 0.
- **A paused or cut-off host acknowledges nothing,** and publishes no will. Without a leader it answers no pings, so that clients try elsewhere. It passes their messages on later, except those over 65 seconds old whose client has gone and would not repeat them, which it reports.
- **A doubtful age counts as old.** Any wait of a second or more on the way from a host's socket to the leader counts toward the expiry of the message and its actions.
  By choice, what comes up to 0.75 s after a host wakes counts from the start of its pause, since a frozen machine gets its old packets just then. A lasting session's repeat counts from when its client was last known to have nothing unanswered, which after a lost host can be one and a half keep-alives earlier. So a fresh command can expire, with a report.

When a host has stopped or been out of reach for five seconds, not counting time without a leader, its connections' wills are published once. A device that returns sooner gets none.
Neither does one that returns during the failover under a new id with the same user and will, unless its old connection speaks again. That will is reported instead.

QoS 0 messages that the host still held cannot be counted, so a report names their clients. After a stop or a faultless move of the address, `losses` lists them as *possible*, as it does a lost host's unanswered connections.

The session goes on gathering messages for a minute, outages included, even if it is clean or they have QoS 0. Its client gets them in order as it subscribes again, though a clean session is told that it is new. The rest is reported:

| Message | What becomes of it |
|---|---|
| Sent at QoS 0 in the last half second, or unconfirmed by a clean session | It may have arrived, so it is not sent again. |
| Its topic is not subscribed to again | It is dropped once the client has renewed no filter for two seconds, or 30 seconds after the CONNECT. Later messages wait until then. |
| The client is not back in time, or has a new id | It is dropped, unless MQTT itself would keep it. |

The same holds for a client that hangs up after a second without its answer. If only the device's link breaks, MQTT's usual rules apply, and a report says if it may have missed messages at QoS 0.

The CONNACK waits up to a second for the old connection's host to pass on what was sent there. QoS 0 messages that come later still count, unless the client has published again, since they would be out of order. Then they are reported.

A client may publish and hang up without waiting for its CONNACK. A host without a leader keeps about 2,000 such connections, or 32 MiB, and reports the rest.
After 512 bytes sent ahead, the CONNACK waits for a pause or two seconds, since an answer can make the client's kernel discard what it has yet to send.

A connection that a host has held for over 65 seconds, or until its client connected elsewhere, is refused and reported with its messages. If an outage has left that order unknown, only a client that has sent nothing but its CONNECT is served.
