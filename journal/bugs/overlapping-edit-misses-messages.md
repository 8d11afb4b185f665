# An edit between overlapping topics misses the messages of that moment

**Found by** an independent tester (a model), who showed that [what we had called a limit](../mqtt-no-overlaps.md#where-the-gap-is-a-limit) is none at Mosquitto.

**How it showed.** An input at an outside broker is edited from `b/c` to `b/+`. A message that the broker routes between the two requests matches neither. The deploy asks first, and `losses` lists a possible loss.

**Cause.** The input ends the old filter before it adds the new one, since the other order can double a message.

**Fix.** From language 7, an input at Mosquitto has both filters for a moment, in its one session. It relies on two facts: Mosquitto serves a request all at once, and in MQTT 5 it sends a message's copies one right after the other.

| Request | Copies of a message that both match | Which counts |
|---|---|---|
| Subscribe to both, with identifier 1 | 1 and 1 | The second |
| Subscribe to the new one, with identifier 2 | 1 and 2, in either order | The 2 |
| End the old one | 2 | That |

The first request is what [earlier designs](../mqtt-no-overlaps.md) lacked. Without it, a last message from before the edit looks like the first copy of an equal one.

| Option | Why not, on paper |
|---|---|
| A second session, and a marker on a private topic | It needs such a topic, and a stored handover that survives a host's death at each step. |
| A retained message in the same request, as the marker | Messages at QoS 0 pass it in the queue. |
| Empty the queue first, so that a splice that is cut short leaves little in doubt | New topics would go unheard for as long as a backlog takes. |

**A splice that is cut short.** The bookmark says that one has begun, until the queue has emptied. The next connection ends the old filter first, and lists the gap as before. It sends each spare copy to `errors`, and also an unmarked message that equals the one before it, since Mosquitto 2.0 forgets identifiers at a restart.
One case could still double a message: the broker restarts and forgets them just then, and the earlier connection had got one copy but not the next.

**Tests.** `TestAnEditBetweenOverlappingTopicsMissesNothingAtMosquitto` was marked to fail, and now has equal messages between every two requests. `TestASpliceThatIsCutShortDeliversItsQueueOnce` breaks the connection at each.
`TestEditsAmidRunsOfEqualMessagesMissAndDoubleNone` passed 60 edits at each of Mosquitto 2.0.11 and 2.1.2, with 6,651 messages in all. Tests that had required the listed gap at Mosquitto now require that there is none, or use MQTT 3.1.1.

The first of these once lacked a message at QoS 0. Its proxy had passed on a last request of the stopped input, and so published while nothing was connected. With that request held for 15 ms, 7 of 20 runs failed so. The tests now wait for the proxy's connections to end before an edit, and none of 20 did.
The second once published its last message within the gap that it expects to be listed, since the filters are saved before that gap. It now waits for the end of the second try.

## Still open

The gap stays at other brokers, with `qos = 0`, and where `$SYS` is hidden, so the deploy still asks. MQTT promises neither of the two facts.
We had called it [a limit](../mqtt-no-overlaps.md#where-the-gap-is-a-limit) at some brokers. An independent tester (a model) showed that it is none: keep the old session, add a second for the new filter, and ignore there what the old one matches. That gives up the order between the two, and costs a session for each such edit. It has not been built.
`TestAnEditBetweenOverlappingTopicsMissesNothingAtAnotherBroker` is marked to fail.
