# The kernel delivered an action after a cut had healed

**Found by** reading the code, while narrowing [the late action](late-action.md).

**How it showed.** A request or publication was written just as the path was cut. It arrived when the path healed, though the lease was long over, or the action had timed out. A successor may have acted by then.

**Cause.** TCP goes on resending, also for a socket that is closed, or whose process is dead.

**Fix.** Until the answer comes, closing the socket discards what is unsent. On Linux it is closed once the lease is over and the same bytes have been resent twice, which is after about 0.6 s on a local network.

**What lost.** Closing as soon as the lease is over would make a doubt of each slow action during an election or edit. `TCP_USER_TIMEOUT` would also end an upload to a server that is slow to read.

**Cost.** Two system calls and a timer for each action. A cut from the device during an edit or election is a doubt at once, where it might have healed within the timeout. QoS 0 has no answer to wait for, and is as before.

**Test.** `TestAnActionThatACutHeldUpDoesNotArriveAfterItHeals`, which failed before.

## Without a route

An independent tester (a model) saw an at-most-once action arrive 3 s late in [a record check](../audit.md#screens-relays-and-expiry), after its host's own link had been down. `status` showed `overtaken`.
A script then took that link down for 5 s under a busy repeatable effect. In the fourth try, one request came 6.5 s late, after 5,000 later ones. With the cable pulled at the switch instead, none came late in 12 tries.

**Cause.** When Wi-Fi drops, the route goes too. Bytes that are written after that are never sent, so the kernel resends nothing, and counts its tries as probes. These are from `TCP_INFO`, 1.5 s after a write:

| What happened before the write | Retransmits | Probes |
|---|---|---|
| The cable was pulled at the switch | 3 | 0 |
| The host's link went down, or it lost its address | 0 | 3 |
| The server stopped reading | 0 | 1, and 0 later |

So only the action's timeout ended such a connection.

**Fix.** Probes count too, while the server's window is open. That needs Linux 5.4, since earlier kernels do not show the window.

**Test.** `TestAnActionThatFindsNoRouteIsDiscardedAfterItsLease` failed before. The tester's script then showed no late action in 12 tries.

**What no socket can recall.** A packet that waits for ARP has left its socket. With plain sockets and a cable that was pulled for 0.6 and 1.5 s, it arrived after 1.0 and 2.0 s, though the socket had been reset. After 2.5 s it never came.
Two record checks each had one action that was a second late after such a short cut, which [promise 1](../../docs/promises.md#1-a-body-never-forks) allows.
