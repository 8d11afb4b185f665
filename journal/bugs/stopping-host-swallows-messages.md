# A stopping host swallowed its clients' QoS 0 messages

**Found by** an independent check (a model) of recorded traffic against the manual.

**How it showed.** A host that is stopped closes its MQTT connections first, and then hands its work over. What the broker sent its clients at QoS 0 meanwhile was neither delivered nor reported.
With an action of 1.2 s under way and 100 messages a second, a client missed 96, and 14 were reported.

**Cause.** The broker takes a listener for lost only when its member's leader stream ends. Until then the member went on taking batches, and settled each after 100 ms as if it had gone out.

**Fix.** The listener tells its link before it closes anything. The link then settles nothing more, and says in every wave that it has left.
The broker treats that listener's clients as out of reach, so their messages wait. Those that crossed that news are reported. An earlier broker overlooks it, and reports them all.

**What lost.** Closing each connection as lost needs nothing new. But the five seconds before a will would then begin at the stop, so restarting a whole home would publish every will.
The news was first an event like any other. The test on real hosts then failed in about one run of seven: after an election, another listener's message could be taken before it.

**Tests.** `TestAMessageWaitsForAClientWhoseHostIsHandingOver` failed before, on real hosts. `TestWhatAStoppingHostsClientMissesIsKeptOrReported` adds an election and a message that crosses the news.
The simulator's listeners now leave when their process is stopped.
