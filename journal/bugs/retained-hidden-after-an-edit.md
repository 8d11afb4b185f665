# After an edit, a repeated retained message hid a new one

**Found by** reading [the fix for a move alone](retained-hidden-by-repeat.md), and then confirmed against Mosquitto with MQTT 3.1.1.

**How it shows.** An input on `a` reads a retained 0, and stops before the broker has its acknowledgement. A device retains 1 with QoS 1, and then 0 with QoS 0.
The input starts again with `a/#` added. It gave 0, 1, and stayed at 1 until it next connected.

**Cause.** A replay counted as this run's once the run had asked for a filter that matches it. An added filter is asked for at once, before the queue has emptied.
If the earlier run's replay was read after that, the new one was dropped as its copy.

| Setup | Runs of 10 that hid the message |
|---|---|
| A broker that does not give its version (`sys_interval 0`) | 3 |
| The same, with a relay that holds the queue back until the first SUBACK | 10, and 0 without the overlapping filter |
| A broker that gives its version, with or without that relay | 0, since asking for the version takes a round trip first |
| That broker and no relay, with 60 unacknowledged replays, which is more than its window | 1, and 0 without the overlapping filter |

**Fix.** Until the queue has emptied, a replay on a topic that the session already had is not known to be this run's. It hides no later replay, and the Processor weighs both as it does after any connection.
`retained = "always"` weighs nothing. There it hides an equal replay only if it has no duplicate flag and no other message on its topic follows it in the queue.

**What lost.** Dropping every replay that comes before the end of the queue is simpler, since all are asked for again. But a stale one would then follow the newer messages in the queue, and stay.

**Tests.** `TestAnOldReplayHidesNoNewOneAfterAnOverlappingFilterIsAdded` is the second setup, and three of its four cases failed before.
`TestAnOverlappingFilterMakesNoReplayCountTwice` guards the other side, and never failed.
