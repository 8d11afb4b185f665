# Home networks

An independent tester (a model) read other projects' bug reports and the specifications of mDNS and systemd, and built each trap in network namespaces.
Twelve scripts showed eleven bugs at `3b4e5495`, each in three runs of three. None lost a saved value, but three were silent, and one sent a command to the wrong machine.
Each fix below has a test that failed on the code before it.

## Clients in containers missed a move of the address

The new owner sends each stranded client one acknowledgement with made-up numbers, and resets the connection when the client corrects it. Both numbers were 0.
A machine that tracks connections for its containers drops a packet if either number is ahead of the true one. Those are random, so three in four were dropped: 14 to 17 of 20 subscribers heard nothing for 30 s.

| Option | Result |
|---|---|
| Other numbers in each round | Not built. It finds the right pair only by chance, and rounds become rare. |
| Keep each connection's true numbers in the Body | Not built. They change with every packet. |
| Four packets, with 0 and 2³¹ in each place | 0 of 20 missed the move. One of two numbers that are half the space apart is always behind. |

A round now costs four packets of 40 bytes for each client.

## The address stayed where no device could reach it

If the hosts share a second network, an owner whose switch port fails keeps its carrier and its signs of life. The lamp heard nothing for the 45 s watched, and `health` passed.
The missing fact is who answers a host *on the address's network*, so each able host now asks by ARP, and announces its `Isolation` from version 6.

| Option | Result |
|---|---|
| The others ask for the address itself | Not built. With two able hosts, each finds the other silent, and the address would go back and forth. |
| Read the kernel's table of neighbours | Not built. An entry counts as reachable for 15 to 45 s after its last answer. |
| Declare an unanswered host unable | Not built. A lone survivor whose router reboots would drop an address that wired devices still reach. |
| One flag: neither the router nor a member answers | Built first, and it passed our test, which has no router. The tester's script still failed, because its router went on answering the lost port. That is what a Wi-Fi network that isolates its clients does too. |
| Two levels, and the least isolated host is preferred | The lamp worked again after 6.4 s. |

The level with a router waits for six unanswered questions, and the level without one for four. So when two hosts lose each other, the one that is really cut off says so first, and the address never goes to it.
These counts decide only who has the address, which can cost time but never an answer. In the calm, each able host sends two ARP questions a second, and broadcasts none.

Our first test passed its lamp on the old code. Its second network had the higher numbers, so the sessions used the first and broke with it. It now has the lower ones.

## Names in `.local`

`plug.local` went to the DNS first. A provider that gives an address for every name got the command, which counted as done, and a silent DNS delayed each by 3 s.

| Option | Result |
|---|---|
| Multicast only | Not built. Some routers, and Kubernetes, serve such names, and those homes would stop. |
| Multicast, and the DNS if that fails | Not built. A plug that is switched off still leads to the provider's machine, and a name that the router serves waits 1.6 s at each dial. |
| The hosts file, then multicast, and after one question also the DNS, whose answer counts only if a made-up name does not get it too | The plug gets each command, and an absent one gets an error. A name that only the router serves takes 0.4 s longer to dial. |

That last option broke two homes, as a second independent tester (a model) showed. With the internet down, the made-up name got no answer, so a name that the router itself serves never worked: no command in 45 s, against 0.1 s before.
And an owner's own rule for `*.local` was refused. So the made-up name now rules out only a public address. A private one counts at once if it is particular to the name, and otherwise once multicast has failed, after 1.6 s.

A provider that gives a different address for each name would still be believed.

A firewall with port 5353 open dropped the answers to our questions, which came from another port. The lookup now asks from both. It asks four times and no longer three, because a device answers the group only once a second.
An answer that a router reflects from another subnet was thrown away, and now counts if its address is private. Our first version opened its sockets on other threads, which broke three tests that look names up from inside a namespace.

## The smaller ones

| Bug | Fix |
|---|---|
| A host took the direct mDNS questions that were meant for Avahi: 0 of 5 were answered. | On Linux the socket is bound to the group's address. |
| Members that advertise names never opened the mDNS socket, and so did not meet while the DNS was down. | A name counts as another machine, unless it is `localhost`. They met in 2 to 3 s. |
| Ten addresses of Kubernetes crowded the real one out of an invite. | Devices that are down are left out, and the others take turns. |
| systemd could stop the network before the host had said its farewell. | The unit has `After=network.target`. |
| One refusal by logind ended the watch for sleep. | The host listens on without its locks, and asks again after each sleep. |
| A Go module built without `-buildmode=c-shared` passed `check`, and failed every value. | It is a mistake from language 6. Modules of other compilers that export `_start` can work, so they are not refused. |
| A blank after `<<-EOT` was blamed on a later line. | The message names its line. |
