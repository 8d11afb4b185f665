# An input's subscriptions never overlap

**Decision.** At an outside broker, `mqtt_in` refuses topics that overlap in part. An edit between overlapping topics asks, ends the old subscription before it makes the new one, and lists the gap as a possible loss.
At Mosquitto, such an edit has since become [a splice without a gap](bugs/overlapping-edit-misses-messages.md).

## The problem

MQTT lets a broker send a message once, or once for each subscription that it matches, and Mosquitto does both. It also numbers the copies that it does not send.
So where two filters overlap, a copy looks like a second press of a button, and a dropped message looks like a copy that was spared. Independent testers (models) kept finding one or the other:
[messages that came twice](bugs/mqtt-overlap-twice.md), [an unseen drop](bugs/mqtt-drop-overlap.md), and [a double at a broker of 3.1.1](bugs/mqtt-edit-doubles-at-old-broker.md). The last two were still open in `3b4e5495`.

MQTT has no request that swaps filters, so during an edit either both stand or neither does. Neither is a loss that can be reported. Both is a duplicate, which the Body promises never to deliver.

| Option | Outcome |
|---|---|
| Speak 3.1.1, and rely on the broker to send one copy | Released, and wrong. Each of five messages came twice with `allow_duplicate_messages`, which Mosquitto 2.1 has by default. |
| Keep only the copy for the oldest filter | Built. It lost five of five messages after a restart of Mosquitto 2.0.11. |
| Count a run of equal messages as one, until a subscription identifier comes again | Released in `3b4e5495`. It needs MQTT 5, and left the two open bugs. |
| Date messages after an edit by a new identifier | Built. The drop stayed unseen in 5 runs of 5. |
| Keep the old filter, and ignore what only it brings | Built. 150 unwanted messages filled a queue of 100, and a wanted one was lost. |
| A session for each filter | Not built. Messages of two sessions have no order. |
| Splice two sessions at a marker on a private topic | Not built. [It works at Mosquitto](#where-the-gap-is-a-limit), but needs such a topic, and a stored handover that survives a host's death at each step. |
| Subscribe to one wider filter unasked | Not built. It brings other devices' messages, and an ACL may refuse it. The refusal names that filter, and the owner decides. |
| End the old one first, await the answer, and list the gap | Chosen for other brokers, since nothing says that they finish one request before they begin the next. |
| The same, with both requests in one write | Chosen for Mosquitto, which serves them in order. |

## What had to be right

The bookmark moves a replaced filter to its former ones before the broker is told, and each connection ends all of those before it subscribes. So a host may die at any step, and no save of the log falls into the gap.
The bookmark keeps only 64 former filters. One edit can replace more, so it now forgets none until the broker has answered.

A session of version 5 may still have copies in its queue, as after a restore. Until that queue has emptied, a message that matches two of its filters goes to `errors` with its payload. Mosquitto's spared numbers are then reported as drops.
Starting a new session would have needed less code, but would have lost the queue of every other topic too.

## Cost

Widening or narrowing a topic can miss messages, where `3b4e5495` missed none at a broker of MQTT 5. A retained one is read afterwards.
These are three edits under about 200 messages a second, with Mosquitto 2.0 about 20 ms away and back, in three alternating runs.

| The two requests | Messages missed in each run |
|---|---|
| With a round trip between them (`227dc42b`) | 15, 15, 15 |
| In one write | 0, 1, 0 |

A session whose broker has gained MQTT 5 has the same gap once.

In return the input has no subscription identifiers, runs of copies, spared numbers or stand-ins, and subscribes with one request.

**Tests.** Those in `overlap_test.go`, and `TestAnEditBetweenOverlappingTopicsAsksAndKeepsWhatTheBrokerHasQueued` on a real host.

## Where the gap is a limit

Take one session at a broker of 3.1.1, an edit from `b/c` to `b/+`, and a device that publishes to `b/c`. The broker serves the two requests one after the other, and may route a message in between.

- If it ends the old filter first, that message matches nothing, and the broker neither keeps it nor says so.
- If it adds the new one first, it may send one copy or two. Two copies of one message have the same bytes as one copy each of two equal messages, since a packet's number names a delivery. Whatever the input does with them, it doubles one message or drops another.

To keep the old filter for ever leaves the second case for ever.
An independent reviewer (a model) tried telling the copies apart by QoS, which fails for a message at QoS 0, and by a marker in the topic, which every other subscriber would take for a message.

We first wrote that a second session does not help either, since nothing says which of a run of equal messages was its first. That was wrong.
An independent tester (a model) subscribed both sessions to a private topic too, published one marker there, and took the old session up to the marker and the new one after it.
At Mosquitto, spoken to in 3.1.1, 400 such edits passed 7,544 messages at QoS 0 and 1, and none was missed or doubled.

That splice needs a broker that keeps one order across topics, which MQTT does not promise, and an ACL that allows a private topic. Without either, nothing ties the two sessions together, and every input loses or doubles.

MQTT 5 can mark copies by subscription, so at a broker that keeps those marks faithfully an input could do better. Mosquitto 2.0.11 forgets them at a restart, which an input need not see, and the two designs that relied on them each lost messages unseen (above).
So at Mosquitto, and at a broker of MQTT 5, the gap is a choice of the smaller design, whose loss the deploy asks about and `losses` lists.
