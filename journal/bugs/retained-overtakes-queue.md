# A retained message overtook the queue, and the older state stayed

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** During an absence, a plug's will "Offline" (QoS 1) was queued behind 950 messages, and then the plug retained "Online" (QoS 0). The Body ended on "Offline".

**Cause.** The input renewed its subscriptions as soon as it had connected, and Mosquitto sends a retained message with QoS 0 ahead of its queue.

**First fix.** It first lets the queue empty: until its own version message comes, or until a ping, sent once all is acknowledged, is answered with no message before it.

**What lost.** Waiting only for the version fails when a full queue drops it, and on other brokers. Holding retained messages back takes unbounded memory.
Waiting without a limit would keep an input under steady traffic from ever subscribing to an added topic, which loses messages.

**What that left.** Retained messages wait for the queue, except [after an edit of the topics](mqtt-added-topic-deaf.md). Where no version comes, traffic that never pauses for a round trip and a save looks like a queue, so the wait ends after a minute, or 5 s on a broker that is not known as Mosquitto.
A queue that lasts longer can still be overtaken, as can what is behind the version of a host that was lost while catching up.
A [stale retained message](stale-retained.md) now follows the queue too, where overtaking could hide it.

**Second fix.** [Subscribing brings no replays](../mqtt-live-subscriptions.md), so it need not wait, and the replays can wait without a limit. Withheld acknowledgements tell steady traffic from a queue.
In 3.1.1 only added filters are subscribed at once. Their early replays with QoS 0 are discarded, and all filters are renewed after the queue.

**Tests.** `TestARetainedMessageDoesNotOvertakeTheQueue`, its variant `AfterAnEditOfTheTopics`, and `TestARetainedMessageDoesNotOvertakeASlowQueue`, in which 494 of 500 messages were overtaken before. `TestSteadyTrafficDoesNotHoldUpARetainedMessage` guards the wait.

**One failure.** At the lowest priority on a machine with three times more work than cores, the test's case `not known` once gave 0, 1, 2 and then the retained 101, so the queue was taken to be over after its first window.
It did not recur in 3,300 further runs of that case, 2,400 of them with the broker's log on. For a broker that hides its name, the end of the queue still rests on a pause and a ping, since MQTT marks none.
