# One address that follows a live host

## The problem

Every host serves MQTT, but a device knows one address. When that machine failed, the Body kept its majority and the device stayed cut off. The aim was that a motion light works again within 0.5 s,
plus its devices' own wait. Two facts about firmware shape the design. A lamp that only listens learns of a dead connection at its next keep-alive, a minute later. And one refused attempt costs Tasmota ten seconds.

## The design

| Package | Job |
|---|---|
| `core/address` | Who is appointed, and when to probe, renew, announce and reset. It has no I/O, and runs in the simulator. |
| `host/floating` | The device, ARP, tickles and the name, each done only when the member's loop says so |
| `host/spread` | Lets a socket that listens at a host's own address take connections at the Body's too |

**The appointment is announced, and not saved.** Each member's greeting says what it could do, and the leader's says whom it has chosen. Every host serves alike, so two owners cost only time, and a record
would fence nothing. A new leader keeps whoever says that it has the address, so an election moves nothing: devices kept their connections, and waited 9 ms when the leader was killed and 160 ms when it fell silent (one run each).

**A majority confirms each taking.** A leader that is being cut off loses its peers one at a time, and could appoint itself in between. So the appointed host saves one empty record first. It does the same before it answers
a rival's ARP packet, since it may be the stale one itself.

**A former owner is no stranger.** Offers carry MAC addresses, which outlast their member's loss. So a paused host's kernel can answer the probe without holding anything up.
The probe takes 40 ms if a member had the address just now, since that one was on guard, and 1.2 s otherwise.

**Old connections are reset by a tickle,** as in Samba's CTDB. The broker saves both ends of each connection. The new owner sends each a bare acknowledgement with wrong numbers, the device corrects it,
and the owner's kernel answers that with a valid reset. Without tickles, the test's devices never came back.

## What each change gained

Times are the median and the worst of 20, in ms, by the method in [the manual](../docs/scaling.md#other-parts). The machine was busy. The variants were small edits, and were not committed.

| Variant | Unplugged | Killed | Failed attempts in 20 kills |
|---|---|---|---|
| The address on the Ethernet interface | | 145, 161 | 40: both devices, every time |
| On a TUN device, which ends with the process | | 5,117, 5,139 | 33 |
| The same, with its descriptor above all sockets (chosen) | | 110, 178 | 0 |
| No watch on the owner | 727, 1,206 | | |
| A watch by the round-trip probe | 282, 851 | | |
| A watch by a message that needs no reply (chosen) | 273, 460 | | |

**A killed host refused the first retry.** Its kernel closes the connections at once and still has the address, so devices come straight back to a closed port. No takeover is quick enough for that.
A TUN device goes with its process, and Linux takes packets for its address on any interface. That alone was far worse. Linux closes a dead process's files from the highest down, so devices were cut off,
connected again to the listening socket, and then lost the address under them: they waited out their own timeout. With the device at descriptor 16,368 it goes first, and devices hear nothing until the tickle.
That order is the kernel's habit and no promise. If it changed, a kill would cost a device its timeout, and nothing else.

The device also gives the address a name to be told by, so it stays out of members' own. The price is `/dev/net/tun`, and answering ARP from the process too, for kernels with `arp_ignore` set.
A clean stop gives the address up before it closes its sockets, for the same reason.

**Idle links beat once a second,** so a silent loss took up to 1.2 s. One member now sends the owner a message every 125 ms, and the link's usual rules do the rest. The first version used the round-trip probe,
of which only one may be out. Then 5 of 120 silent losses took 0.8 to 1.2 s. By reading, a probe that left within 20 ms of a beat asked for no answer, and stopped the watch. None of 60 did so afterwards.
Three idle hosts use 0.92% of a core with an address, and 0.28% without (20 s each).

**A wrong guess in the benchmark.** Its first silent losses took up to 918 ms, and grew with each round. It mended each fault as soon as the light worked, so the hosts saw 300 ms hiccups, and rightly learnt patience. A loss now lasts a second longer.

## Taking over connections outright

Commit `f16321a0` tried `TCP_REPAIR` between two stand-in hosts and a real client, ten times in each state. The next commit removed it.

| The connection, since its state was saved | Outcome |
|---|---|
| Was idle | The lamp got a command 0.6 ms later, and was heard. Reading the state took 36 µs. |
| Carried one packet each way, as a ping does | The lamp got nothing, was not heard, and noticed nothing in the 3 s that it was watched |
| Carried a publish, which a paused host's kernel acknowledged | The lamp got the command, but was not heard, and noticed nothing. Its publish was not sent again. |

It is not worth keeping. It spares a device its own retry wait, which is real for some firmware, but of the move itself only about 15 ms. To be right, every ping would need a commit, and every packet after the last commit
would have to be detected by a tickle whose reset is held back. The reset would still be needed for those, and for TLS, whose keys would have to be in the log. The listener's own state, such as topic aliases, would have to move too.

## Other options that lost

These were judged by reading.

| Option | Why it lost |
|---|---|
| keepalived beside each host | It knows nothing of the majority, a paused host or the connections, and needs root and its own setup |
| A tenure in the plan | Plans are made for a program, and a change of owner would cost every component an epoch |
| One MAC address that moves, as in VRRP | Wi-Fi carries only the station's own |
| File capabilities on the binary | Every user of the machine would get them, and each upgrade would drop them |
| IPv6 | Little firmware can use it, and it needs neighbour discovery as well as ARP |

## How it is checked

The simulator plays four stories with a stranger, lost ARP packets and a lamp that a former owner misleads. Leaving out the probe, the resets or the repeats each failed it. A host that ignores its ousting did not,
because it then lacks a majority's confirmation. Real hosts in namespaces go through all five faults with Paho's client. No test has a real switch, Wi-Fi, firmware or a running systemd.

## The rules in full

Choose a free IPv4 address that the router does not hand out. To inherit an old broker's, first give its machine another. `bodyline set address none` gives it up. IPv6 is refused.

The Body never keeps an address that another device answers for. `status` names that device's MAC address, and the Body asks again every two seconds.

`bodyline status` says which host *owns* the address, where it can move, and why not elsewhere. A host can have it if:

- it runs Linux, with `CAP_NET_ADMIN`, `CAP_NET_RAW` and `/dev/net/tun`;
- it is in the home: not a remote holder, and if it needs a [relay](../docs/relay.md) for a majority, still behind the router that it had without one;
- it has an Ethernet or Wi-Fi interface on that network, where its `--mqtt` listens;
- the Body is its first, or [its operator](../docs/access.md) has run `bodyline offer --add address`.

The leader prefers a host that does not sleep, and moves the address only when it must, since every device then connects again.
The last resort is a host whose router differs from most others', as in another house, or that no other member answers by ARP. The address leaves such a host within seven seconds.

The owner serves `--mqtt`, `--webhooks` and `--listen` there, unless they listen on loopback or another network. Give all hosts the same ports, or `status` lists a trouble.
Each host's page has its own certificate, so a browser warns again after a move, but stays signed in. Members and invites never use the address.

One host asks the owner for a sign of life eight times a second, which costs about 0.6% of a core. A new owner announces the address for five seconds, each time with a majority's consent, so a former owner that wakes announces nothing.
It resets each MQTT device's connection, even a lamp's that only listens. Nothing acknowledged is lost, and an election alone moves nothing.

An owner that stops, sleeps or loses its majority gives the address up, and a killed one loses it at once. A paused one loses it within four seconds, when its kernel's lease ends.

A user's service cannot have capabilities, so `service install --address` writes one for the system. Run `bodyline service remove` first, and `sudo bodyline service remove --address` to undo it.
The host runs as its folder's owner, and its commands inherit neither capability. Whoever can replace the binary gains them, so keep it where only root can write.

In a container, use the host's network, `--cap-add NET_ADMIN` and `--device /dev/net/tun`.

One live host also answers by multicast DNS for a name such as `bodyline-3fa9c0.local`, with the Body's address or else its own. That needs no privileges, and `bodyline set address local` sets only the name. A recovered Body takes both once it is [released](../docs/operations.md#backup-and-recover).

Prefer the address. Much firmware resolves `.local` badly or remembers an answer for ten seconds, and a device learns of a lost host only at its next keep-alive.

## The time of a move in full

This is the time from the fault until a sensor's next message has passed a program and reached a lamp. Both connect again at once, so add your devices' own wait.

| The owner is | Median | Worst of 20 |
|---|---|---|
| Unplugged | 273 ms | 460 ms |
| Paused | 285 ms | 350 ms |
| Cut off from the other hosts only | 252 ms | 332 ms |
| Killed | 110 ms | 178 ms |
| Stopped | 69 ms | 94 ms |

No connection was refused. The hosts were idle, and about half of the losses were of the leader. Five homes ran at once in network namespaces, on three busy cores of an AMD EPYC:
`go test ./e2e/address -run TestTimeOfAMove -address-losses 20 -parallel 5 -v`, as root. With `-address-crowd 1000`, all were back within 1.2 s of an unplugging or a kill (six of each).

A host whose link is often late, or under three seconds old, is given up to two seconds. The first taking, and any after six seconds without an owner, spends 1.2 s on looking for a stranger.
