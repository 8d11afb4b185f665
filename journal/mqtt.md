# MQTT: one session, and an account of every message

**Decision.** An `mqtt_in` has one broker session, whose name and filters are in a *bookmark* in the Body's books.
Nothing about it is inferred from the block. Hosts speak MQTT 5 with a window of 4,096 messages, and 3.1.1 where they must.
Gaps in Mosquitto's packet numbers are reported as lost messages. Where no client can tell,
`losses` lists a possible loss, and an output refuses the broker. A retained message counts if it differs from the last heard.

## How we knew

Against Mosquitto 2.0.11 with its default settings, `1453994` lost messages in silence, and brought others that it should not have:

| Done | Happened |
|---|---|
| A burst, or a long absence | All past the broker's queue of 1,000 were dropped, and nothing said so |
| Topics edited and put back, or the input removed and put back | The old session, named after the topics, delivered what it had gathered |
| The broker restarted, then the input moved | New messages matched fingerprints of the old session, whose numbers they reused, and were dropped |
| A window opened during an outage, retained at QoS 0 | Ignored |
| The broker's ACL denied a publish | Counted as done |

## Bursts and drops

`seq N | mosquitto_pub -q 1 -l` into three hosts pinned to one core, on a machine with other work. One run each: the split
between came and lost depends on the load, and their sum does not.

| Build | Of 5,000: came, reported lost | Of 30,000: came, reported lost |
|---|---|---|
| `1453994` (3.1.1, the broker's window of 20) | 1,549 and 0 | 5,938 and 0 |
| Gap reports alone (window set to 20) | 1,643 and 3,357 | 4,747 and 25,253 |
| Gap reports, and a window of 4,096 | 5,000 and 0 | 28,137 and 1,863 |

No version of MQTT tells a subscriber what was dropped. But Mosquitto numbers a message before it finds the queue full, so the
gap in packet numbers is the count. Other brokers take the lowest free number, or number a message as they send it.

The first rule trusted gaps after 64 numbers in a row. It was wrong both ways: it missed Mosquitto's early drops, and said nothing of a broker that
counts in a row and drops before it counts. Now the input asks for `$SYS/broker/version`, as a guest, and trusts the numbers of Mosquitto alone. Other brokers have [their own rule for repeats](bugs/mqtt-other-brokers.md).

- **A drop at the end of a burst** shows only in the next message, which may be days away. At each connection, and after each quiet second that follows messages, the input
  subscribes to that topic for a moment, and its retained message supplies the number. Publishing to itself would do too, but needs a right to write, and reaches everyone on `#`.
- **A failed call undoes its state,** so an unreadable payload would have made its own number look skipped. It is reported without failing.
- **A gap is not always a loss.** Mosquitto also drops packets that it will send again, so the input [connects again first](bugs/mqtt-burst-comes-late.md).
- **Overlapping filters.** Mosquitto numbers one copy for each matching filter, and [may or may not send them all](bugs/mqtt-overlap-twice.md). Each message says how many numbers may be skipped after it. Ignoring every small gap hid single drops.
- Not chosen: warning whenever about 1,000 come at once (a guess at one setting, and no count), and reading
  `$SYS/broker/publish/messages/dropped` (it sums all clients, so another's trouble would raise the alarm).

## What nobody can know

In each case a subscriber sees the same bytes whether or not something was lost. Certain losses go to the error stream, which fails `health`. Possible ones go
to `losses`, once for each input and cause, so that they do not bury the others.

| Case | Why it cannot be seen | What is done |
|---|---|---|
| QoS 0, while away or behind | It has no number. Even one such publisher cannot be ruled out. | A possible loss at each reconnection, and at 64 messages or KiB in a second |
| A broker that is not known as Mosquitto | MQTT gives packet numbers no order, and may reuse one at once, so a repeat and a twin are the same bytes | A possible loss at each connection. Refusing would stop working homes and save no message. |
| A denied publish in 3.1.1 | The acknowledgement has no reason code. Hearing it back needs a right to read. | The output is refused: its values wait, and none is lost |
| A topic that an ACL hides | Mosquitto grants the subscription and filters before it numbers | Nothing: [it is a quiet topic](bugs/mqtt-unseen-losses.md), from the first day |
| A drop of exactly 65,535 messages, or a multiple | The numbers have 16 bits | Only the report of the absence. Every count says "at least". |
| A crash back to a copy from before the messages came | It looks like a clean restart | Each restart is reported, by [the broker's uptime](bugs/false-broker-restart.md). If that is hidden, a possible loss. |

## Whose session it is

The Source must know before it connects whether a session by its name is its own, and it cannot read its Processor's state.

| Option | Why not |
|---|---|
| The name includes the topics (as before) | Undoing an edit finds the old session. Adding a topic loses what waits on the others. |
| The name is the component's, and a new address means a new session | A [rename](bugs/mqtt-rename.md) or [another spelling of the broker](bugs/mqtt-broker-address.md) loses what waits. |
| The name includes the deploy | Any edit, even of `emit`, loses what waits, and leaves a session behind. |
| End the session when the input is removed | Its host may be away at that moment. |
| A short session expiry | It must outlast an outage, and an undo takes seconds. |
| The Processor drops a stale session's backlog | Nothing marks where the backlog ends. |

The bookmark lies in the component's account, so it survives moves and edits and goes when the component does. Without one, the input
takes a random name. On an edit it saves the union of old and new filters, subscribes, unsubscribes, and saves the new once the queue has emptied,
so that after a crash at any point the bookmark covers what the broker has. It costs one more commit when a source starts.

## Repeats

A host can die between saving a message and acknowledging it. The broker then sends it again with its number and a duplicate flag,
so the component keeps fingerprints: of the last 8,192 messages, since 256 were fewer than a broker may leave unacknowledged. They include a count of
sessions, which a notice raises whenever the broker has none. The input subscribes only once that notice is saved.

That left a double fault. A host died between the broker's answer and that commit, so its successor found a session and kept the old count. After a second
crash, a new message with an old one's number and payload was dropped, and even the lost session went unreported. Now the input asks for the version before it subscribes,
and waits until that packet is saved. A new session gives it the number 1, and a broker restored from an older copy steps back; both raise the count and are reported.
A flag in the bookmark, set while connecting, was the other option: two more commits at each start, and it could only say "perhaps".

## Retained messages

The first rule counted a retained message only on a topic never heard before. It protected a topic with a retained A and then a live,
unretained B, where the next move brings A again. But it missed every change of a state topic during a gap, and those are far more
common. Now the broker [says which messages were retained](mqtt-live-subscriptions.md), which settles both cases; `retained = "first"` keeps the old rule. Comparing with the last *replayed* message in place of
the last heard fails for a door: closed (replayed), open (live), closed (in the gap).

## The client

Paho's version 5 client was read and not used. It queues as many messages as the window, whatever their size, so 4,096 camera
pictures could fill a board's memory, and it sends manual acknowledgements on a 50 ms ticker, which also runs when idle. A second client would be
needed for 3.1.1. One loop over both of Paho's codecs reads only as fast as readings are saved, and discards the tail of an oversize payload as it comes.

## What repeats by default

`mqtt_out` with `retain = true` does: the broker itself repeats that message to every device that reconnects, so it must be harmless.
Without `retain` a payload may be `TOGGLE`. HTTP `PUT` is idempotent on paper, but lamps take steps of brightness by `PUT`, and a server
that always answers 500 to one value would hold up all the rest. So no HTTP method repeats by default.

## How a connector watches its broker

While the broker refuses connections, each host tries it four times a second, so that the input is back before the broker's queue fills.
Only Mosquitto shows what it drops, and the input recognises Mosquitto by reading `$SYS/broker/version`. It sees a restart by the next `$SYS/broker/uptime`, which by default comes within 10 s.
The output's host stays connected in order to notice a restart.
A publish waits for the broker's answer for 10 s and one more for each 4 KiB. On Linux it gives up once the path has been cut for 10 s, unless the cut is beyond a proxy.
When a publish of 128 KiB or more is late, a second client sends the broker twice as many bytes of requests that do nothing. If those arrive and the publish still does not, it gives up too.

## Publishing in full

A publish is done once the broker has it, since MQTT does not tell whether a device got it. An unretained message without a subscriber is listed as a *possible* loss.

A broker that restarts loses its subscribers for a while. So for a minute after its return, such a message is tried again while later values wait, and then goes to `errors`. A topic that had no subscriber before does not wait.
Even with a subscriber it is a possible loss in that minute, since that may be a logger.

An output that connects only after the restart, as in a power cut, waits only if its `topic` is constant, so give such an output to each device that must not miss a command.
It waits while Mosquitto's uptime is under a minute, or for its own first minute on a host if that is hidden, within its `expiry`. The message is then done, with a possible loss, and `health` does not fail.

At `qos = 0` a broker answers nothing, not even a denial, so each such output is a possible loss. Its messages are in doubt unless the broker answers a ping after them.

A publish times out after 10 s and one more for each 4 KiB. It gives up sooner if Linux sees the path cut for 10 s, or if it has 128 KiB or more and a second connection shows that only the publish is stuck.
