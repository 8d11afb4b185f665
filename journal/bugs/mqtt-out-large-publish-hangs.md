# A large publish on a dead connection held up `mqtt_out` for minutes

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A kept connection was silently dropped, and 2 MB went out on it. Nothing came in 75 s, though new connections worked.

**Cause.** The [wait for a large message](mqtt-out-slow-message.md) went by its size, even if no byte was acknowledged.

**Fix.** A publish ends once the kernel has been resending the same bytes for 10 s. The same case then took 11 s.

**What lost.** `TCP_USER_TIMEOUT` would also end a slow connection whose receiver is merely full.

**Cost.** A cut of over 10 s ends a publish that might have finished.

**Test.** `TestALargePublicationGivesUpOnADeadConnection`, which failed before.

**Still open.** The long wait remains on macOS, and where the path dies beyond a proxy. The proxy acknowledges the bytes, so the client sees what a slow path would show.
`TestALargePublicationGivesUpOnAPathThatDiesBeyondAProxy` is marked: on a virtual clock, 2 MiB waits for over eight minutes.

Three more ways were weighed, and not built. A ping cannot pass the message, which is one packet. A second connection shows that the broker is up, but not whether the first is slow or dead.
A subscription to the broker's uptime would show life in the other direction, but only at Mosquitto with `$SYS` readable. Giving up wrongly would turn a slow success into a doubt, while the wait costs only time.
