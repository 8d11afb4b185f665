# A client on the owner's own machine never heard of a move

**Found by** an independent tester (a model), on MQTT. The case of a container was that tester's guess, and a test then showed it.

**How it showed.** A subscriber ran beside the host that had the Body's address, as Zigbee2MQTT often does. The address moved. Every other device was reset within 0.3 s, and this one kept its dead connection.

**Cause.** The new owner provokes each reset by a packet to the client's address, and there were two kinds of client that it could not reach.

| Client | Why | Fix |
|---|---|---|
| A process of the machine | Linux gave it the Body's address as its source too, so the new owner wrote to itself. | The address's local route names the machine's own address as the source. It ends with the address. |
| A container of the machine | Only that machine has a route to it, and there the closing socket had lost its address and could send nothing. | A socket whose client is outside the address's network gets `IP_TRANSPARENT`, so its own reset still leaves. |

A paused owner's kernel keeps the address for up to four seconds, and ignores the new owner's packets until then. The rounds of resets used to double, which put the next one near five seconds. They now come twice a second for the first five.

Setting that option on every socket would be simpler, but devices would then hear of a kill before anyone had the address, and lose a second to a repeated SYN.

**Cost.** One more request to the kernel each second, and about five more small packets for each device at a move. A device in another subnet can now hear of a kill that early.

**What is left.** A container beside a *paused* host hears of the move only when that host wakes, or at its own keep-alive. No running member can reach it.
`TestAContainerBesideAPausedOwnerHearsOfAMove` is marked to fail. Quick TCP keep-alives would have the paused host's kernel reset it a few seconds after the lease. That has not been tried, since it would also end the connections of dozing devices in other subnets.

**Tests.** `TestAClientOnTheOwnersMachineHearsOfAMove` and `TestAContainerOnTheOwnersMachineHearsOfAMove`, which both failed before.

Probes that never give up would spare those devices their connections, but not their batteries, and nothing shows for certain that a client is a container. They also come a second apart at best, which with the lease is all of the five seconds.
