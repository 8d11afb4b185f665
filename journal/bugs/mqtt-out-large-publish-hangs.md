# A large publish on a dead connection held up `mqtt_out` for minutes

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A kept connection was silently dropped, and 2 MB went out on it. Nothing came in 75 s, though new connections worked.

**Cause.** The [wait for a large message](mqtt-out-slow-message.md) went by its size, even if no byte was acknowledged.

**Fix.** A publish ends once the kernel has been resending the same bytes for 10 s. The same case then took 11 s.

**What lost.** `TCP_USER_TIMEOUT` would also end a slow connection whose receiver is merely full.

**Cost.** A cut of over 10 s ends a publish that might have finished.

**Test.** `TestALargePublicationGivesUpOnADeadConnection`, which failed before.

## Beyond a proxy, and on macOS

A proxy acknowledges the bytes, so the client sees what a slow path would show. Giving up wrongly would turn a slow success into a doubt.
A ping cannot pass the message, which is one packet. A second connection that only greets shows that the broker is up, but not whether the first is slow or dead.

**Fix.** One that carries as much does show that. After 10 s, a publication of 128 KiB or more is raced by a guest, which sends twice its size as requests to leave a topic that it never had.
If the guest finishes, and the first is still unanswered 10 s later, that is dead. The race is called off as soon as 32 KiB take a second, and the next waits twice as long.

On a virtual clock, with 2 MiB (`TestALargePublicationTellsADeadPathFromASlowOne`):

| Path | Before | Now |
|---|---|---|
| The connection is dead, and new ones work | Gives up after 8 min 41 s | 23 s |
| All are cut for a minute | 7 min 42 s after the cut ends | 26 s |
| Alive, at 5, 40 and 100 KiB/s | | Succeeds, with 8%, 3% and 50% more bytes |

**Still open.** The long wait remains while no second connection is quick, as at a broker that admits only one client identifier, or no filter that long.
`TestALargePublicationGivesUpOnAPathThatDiesBeyondAProxy` is marked.
The client then has no sign that tells a dead path from a slow one. To give up on 2 MiB within that test's minute would also fail every such publish on a live path of under 34 KiB/s.
