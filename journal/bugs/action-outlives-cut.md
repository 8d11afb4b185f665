# The kernel delivered an action after a cut had healed

**Found by** reading the code, while narrowing [the late action](late-action.md).

**How it showed.** A request or publication was written just as the path was cut. It arrived when the path healed, though the lease was long over, or the action had timed out. A successor may have acted by then.

**Cause.** TCP goes on resending, also for a socket that is closed, or whose process is dead.

**Fix.** Until the answer comes, closing the socket discards what is unsent. On Linux it is closed once the lease is over and the same bytes have been resent twice, which is after about 0.6 s on a local network.

**What lost.** Closing as soon as the lease is over would make a doubt of each slow action during an election or edit. `TCP_USER_TIMEOUT` would also end an upload to a server that is slow to read.

**Cost.** Two system calls and a timer for each action. A cut from the device during an edit or election is a doubt at once, where it might have healed within the timeout. QoS 0 has no answer to wait for, and is as before.

**Test.** `TestAnActionThatACutHeldUpDoesNotArriveAfterItHeals`, which failed before.
