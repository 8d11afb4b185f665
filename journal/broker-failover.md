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
