# The relay

**Decision.** A relay joins whole TCP connections. A host keeps a line to it; a caller names a member in its TLS hello; the host calls back; the relay copies bytes.
[Tunnels](tunnels.md), in which members pass messages on for each other, were called relays until now, and stay as they were.

## The problem

A home behind a router could be reached by nothing. `coop add` failed, a phone that left the house was cut off, and nobody could join or open the page from elsewhere.

## The shape

Only the first was built. The others lost on paper.

| Option | Why or why not |
|---|---|
| **One connection for each call, routed by the TLS server name** | A browser and `curl` can do it, so there is one way in for all. The host gets a real socket, so its loop, its pacing and its check for a caller that has hung up work unchanged. TCP gives each call its own flow control. It costs two more round trips for each connection, and two descriptors. |
| Streams within the line, as DERP or SSH have | Fewer descriptors and round trips. But it needs windows of its own, one lost packet holds up every call, TLS runs twice, and a browser still needs the first way. |
| Punching holes in the routers | It needs the sessions to run over UDP, and a relay all the same for the routers that defeat it. |

A label is a hash of a Body and a host's key, and not the key alone. That is what lets a shared host know which Body a call may open.
Nothing in the API trusted loopback or a peer's address. The transport did learn from addresses in three places: where a peer was last seen, what it tells others of that, and which private addresses a later Body may dial. A relayed session teaches none of them.

## Liveness

A relayed session has no datagrams, and so falls under the rules for a link that blocks UDP: 200 ms more patience, and 2 s of silence without a witness. Forwarding datagrams would bring that to well under a second.
It would also need tickets for UDP, and double the relay's packets. The limit is 5 s, and silence cost 2.1 s, so it was not built.

With a loss every 9 s, recovery settled at 3.9 s. The other 1.8 s fit the delay with which the leader plans for a member that keeps returning, whose bound is 2 s.
Starting a far peer's relays 200 ms after its first direct address, and not after its last, changed nothing here (3.87 and 3.91 s). It is for hosts with eight addresses, which would add 700 ms.

A direct session replaces a relayed one with a break, which costs a plan. It happens once for each homecoming. A direct way that keeps failing is tried less and less often, down to once a minute.

## Keeping the home's work at home

A member that needs a relay to reach a majority says so, and ranks as a phone does. The first test of that passed without the code, since the planner had other reasons to choose a host at home.
The second failed with the code, now and then: [a newcomer passed for one at home](bugs/outside-through-a-tunnel.md). The choice of holders does not use the flag yet.

## Who is served

A Body's identity is in every invite, so it cannot be what an operator admits. The Body has a secret, from which each relay gets a different pass, and the operator admits the pass's hash.
The secret was [first in the history](bugs/relay-secret-in-history.md). Renewing it at each removal would have the operator admit the home again each time, so the home [hands its admission on](bugs/former-member-keeps-relay.md) to the new one.

The relay cannot tell a caller's credential from noise, but the host can, and says so on the line. Until then the call is a stranger's. With one share for both, anyone who had seen a label could have filled a home's.
Strangers first shared one rate from their first byte, so [they could delay a handshake](bugs/strangers-delay-handshakes.md).

## Cost

750 homes on one core, 22,500 writes a second, on a busy machine. Runs of one build differ by about 0.04.

| Forwarding | Cores | One call |
|---|---|---|
| Go's own reads and writes, with a deadline for each (`fc73ec23`) | 0.57 to 0.62 | 600 to 670 MiB/s |
| Package `nonblock`, and a deadline only for a write that waits (`9fc2e918`) | 0.52 to 0.54 | 740 to 940 MiB/s |

The guess was that Go's scheduler took most of the 25 µs for each write. A profile showed 77% in system calls, 27% being loopback's delivery to the receiver, and about 12% in the runtime's monitor thread, which is what the second row removes.
What is left can fall only with fewer packets. A home whose phone is out and idle costs 8 writes a second, of which 6 are beats.

So 12,000 homes take 3 of 16 cores if every phone is out, and nearly 9 if every phone also sends five values a second. That leaves the third holders 7 to 13, and [both were later measured together](coop-machines.md).
No run had the target's round trip of 20 ms, since the machine's kernel could not add delay.

A line's handshake costs the relay 0.7 ms. Hosts draw their whole pause at random, up to 4 s, and the lobby bounds the handshakes under way. With 13,500 lines waiting for one core, they were in after 9.4 s, and 9.3 s of CPU.

## When a relay is dialled

Direct addresses get a head start of 200 ms. While a connection is relayed they are tried again, by hosts every 1 to 4 s and by clients every 5 s, and one that answers takes over.
If the direct link keeps dropping, hosts stay on the relay for up to a minute, unless they also share a Body that names no relay.
If a relay says that a member is not connected, hosts that have met it ask again only after 15 to 30 s, since it calls them when it is back.
A relayed connection has no datagrams, which is why its silence takes seconds to notice.

## The figures in full

These are from three cores of a busy 32-vCPU VM, with no added delay. On the internet, add the round trips: a relayed connection takes two more to set up than a direct one.

Real hosts behind masquerading routers, in network namespaces (`go test ./e2e/relay -run RelayFigures -v -relay-figures 20`):

| Figure | Result |
|---|---|
| What the relay adds to a save, as the median of 1,000 | 0.01 to 0.6 ms in three runs |
| Sending 16 MiB | 3.8 s, which is the default `--rate`; 0.3 s directly |
| One of two relays falls silent, until a phone's values flow again | 2.1 s; with a loss every 9 s, a median of 3.9 s and at worst 4.0 s of 20 |
| A save within the home meanwhile | A median of 2.9 ms, and at worst 108 ms of 754 |
| The relay's writes a second, for a home of three hosts whose phone is out | 8; 29 if the phone sends 5 values a second |

One sixteenth of 12,000 homes, on one core. Stand-ins for the hosts keep four lines and three calls for each home, and write at those rates
(`go test ./internal/host/relay/server -run none -bench Homes -relay "taskset -c 0 bodyline"`, and `-exchanges 3` for the first row):

| 750 homes | Result |
|---|---|
| CPU, with every phone out | 0.2 of the core |
| CPU, with every phone out and sending | 0.55 of the core |
| Memory, without the kernel's buffers | 160 KiB a home |
| One call, with `--rate 1GiB` | 740 MiB a second |
| The relay restarts, until every line and call is back | 5.4 s, and 3.5 s of CPU |

Six times as many homes, with three lines each, were all back on that core in 9.4 s (`-bench Return -homes 4500`).

## What an owner sees

The relay is no member, and cannot decrypt what it passes. It sees who calls which host, when, and how many bytes pass. Hosts that can dial each other never use it. The MQTT broker and `--webhooks` are not relayed.

`set relay RELAY[,RELAY]` names one relay or two, each as `HOST:PORT/KEY`, and `set relay none` names none. Connections through a former relay end after 5 s. `set relay` alone shows the home's name at each, this host's addresses, and why it is not connected, which is also the trouble `relay`.

- A member needs nothing, once it has been in touch since the setting. A new device needs an invite made since then.
- A client gives `--addr LABEL@HOST:PORT` (in Go, `Options.Addr`), or the list of them that `token issue` prints. A *label* names one member of one Body, at every relay.
- A browser uses the last links from `bodyline page`.
- `curl` and webhooks use `https://LABEL.HOST:PORT/`, or the `--connect-to` that `token issue` prints.

Direct addresses are preferred, and take over within about 5 s of answering, or a minute if the link keeps dropping. A member that needs a relay to reach a majority gives up the lead, and runs only what no member at home can.
A silent relay or relayed host is noticed after about 2 s, or 4 s if that keeps happening, and the connection moves to the other relay. An input whose only host is outside refuses values meanwhile.

## What an operator sees

The relay needs one TCP port, by default `--listen :7448`, though 443 gets through more guest networks. `--advertise NAME[:PORT]` is what homes dial, if that differs. Keep `DIR/relay`, which has the list of homes and the key that they know it by.

- `relay admit HOME [NOTE]` and `revoke HOME` take effect within 4 s. `list` shows each home's present and admitted names, and `revoke` takes either. Admitting an old name lets its pass back in.
- `--open` also serves homes that nobody admitted, with up to half of the connections, and 256 hosts for each source address.
- `relay service install -- FLAGS`, `print` and `remove` manage [a service](../docs/install.md#as-a-service). `--json` prints `relay`, `listen` and `pid` once it answers.
- `--metrics HOST:PORT` serves `/metrics` by plain HTTP. After `bodyline_relay_`, they are `homes`, `lines`, `calls`, `room`, `answered_total`, `bytes_total`, `slowed_total` and `refused_total`. Alert on a low `room`.

Each host keeps one connection open, its *line*, and a *call* is a connection to a host. A home has 64 lines, 128 calls (`--calls`) and 4 MiB a second in both directions together (`--rate`, at least 256 KiB), where a write counts as at least 512 bytes.
Callers that have shown no credential get another 64 calls of a minute each, and an eighth of that rate after 32 KiB. When those are taken, the source address with most gives one up.

A new connection has 10 s and 16 KiB to say whom it wants, and at most 4,096 are at that stage. A backed-up call takes 64 KiB, and about 600 KiB in the kernel.
A line takes one open file and a call two, within three quarters of the process's limit, so raise that to 200,000 for 12,000 homes.

Without network delay, on a busy VM, a relay adds up to 0.6 ms to a save. A new connection takes two more round trips than a direct one.
With every phone out and sending, 750 homes take 0.55 of a core and 160 KiB each, and are back 5.4 s after the relay restarts. [The journal](relay.md#the-figures-in-full) has the commands and all results.
