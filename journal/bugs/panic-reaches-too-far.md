# A panic in a trace could stop a Body for good, and one over a packet could end a host

**Found by** a review of the code (by a model). No input is known that causes either.

**Cause.** The leader tries a record without storing its traces, so that code first ran after the commit. A panic there restarted the member, which
replayed the same entry, on every holder. A question of `status` or `why` that panicked restarted the member that was asked, which is often the leader.
The goroutines that read clients' frames, MQTT packets and an outside broker's messages had no `recover`, so a panic in one ended the process with all its Bodies.
A client that then tried the next host would have ended that one too.

**Fix.** `core/shield` turns a panic into the error of one piece of work, and replaces the like function of the edges. A step whose traces panic is noted as a gap,
as on a remote holder, so `why` gives no stale cause. A question fails with the panic's text, and a connection ends. The host's own cases are logged with their stack,
and the simulator fails on that line, so it still sees such bugs.

**Not chosen.** The review proposed to start every goroutine through one function that recovers. Most of them hold locks or owe an answer, and one that
ended half way would leave a host that hangs, which is worse than one that restarts. So only the calls that handle outsiders' bytes are shielded, at places where an error has a path already.

**Cost.** One deferred call for each frame, packet and traced step.

**Tests.** `TestAPanicInATraceCostsNoValue`, `TestAPanicFailsOnlyItsQuestion`, `TestAPanicOverAPacketEndsOnlyItsConnection` and `TestAPanicOverAMessageEndsOnlyTheConnection`.
Each ended its process with the `recover` taken out. The shields of clients' streams, of calls' answers and of the MQTT greeting and writer have no test of their own.
