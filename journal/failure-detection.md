# Failure detection

**What stands.** One detector, `internal/core/liveness`, serves hosts, clients and the simulator. Its durations are in `timing/liveness.go`.

- Beats are sealed UDP datagrams beside the stream, and fall back to it. Greetings and votes go both ways at once, and overtake every queue.
- Work is the probe: a write after a quiet spell asks for an answer, a busy link pledges 20 ms, and an idle one beats once a second.
- A late host is probed, and the others are asked. It is lost when one host suspects it, another finds it silent, and none has heard it.
- A client's mistake is cheap, so it needs no witness. An idle reader cannot probe, so its [standby](recovery.md#a-kill-on-loopback) tells it of a plan without its host.
- A stream that stands still has full packets sent on all the host's links, and a peer just back from an absence gets no lone margin ([why](tails.md)).
- The standstills of a stream [add up](bugs/flapping-leader.md), so a flapping link cannot keep its session.
- A host that has proved punctual is [keen](#keen-hosts), and is missed after 35 ms in place of 65.
- One pause of a punctual host teaches nothing. A second within 5 s does.

## The problem

A silent loss took 219 ms, or 2.06 s on bad Wi-Fi, and an idle reader up to 2.3 s. Nearly all of it was the wait to believe it.
[The first detector](#the-first-detector) could not wait less. Its beats shared TCP, where one lost packet is 200 ms of silence, and each
link judged alone. Its ten beats a second were also most of a quiet host's wake-ups.

## Where the time goes

Real processes, `bodylab bench --kinds pause`, on a machine with a load average of 17 to 50. Noise only adds to these, since a host that stalls asks for more time.

| Milliseconds | Pause under load | Bad Wi-Fi | Idle, a follower | Idle, the leader with the clients on it |
|---|---|---|---|---|
| Until the host is due | 20 | 20 | 10, from the next value | 20, from the next value |
| The client waits, and moves | at the same time | at the same time | | 45 |
| The new host's first write is due | | | | 10 |
| Margin | 45 | 45 | 45 | 45 |
| The link's stalls | | 560 | | |
| The host may have dozed | | | 80 | 80 |
| Election, plan, resend, delivery | 12 to 31 | about 130 | 6 to 25 | about 10 to 45 |
| Seen | 79, 88, 111, 129 | median 781, worst 939, of 10 | 141 to 160, of 4 | 94 to 246, of 4 |
| Floor | one beat, the longest hiccup, and a kill's 5 | 600, and five trips | the same as a pause | the same |

The last two pauses under load had 32 ms of slack for stalls. The floor on Wi-Fi is its longest stall: a detector that waits less is right only if links stall independently.
The idle columns add `--rate 3 --size 8 --readers-apart`.

| Other checks, one run each on that machine | Result |
|---|---|
| Ten minutes of bad Wi-Fi at 5,000 inputs a second | No needless replan |
| Ten minutes at 700,000 a second on two cores, 60% refused | None |
| Two minutes at round trips of 250 ms | None |
| Worst of 4 pauses at round trips of 100 ms, and of 500 ms, before the fix for [distance](#wrong-guesses) | 1.26 s, 3.08 s |
| Five hosts and the client behind one queue of 250 kB at 80 Mbit/s, overfilled by 2 MiB values, 2% of packets dropped | No live host given up. Patience was 0.2 to 0.7 s, against 2 s before. Outputs still took 1.6 to 12.7 s, so one of two runs broke promise 4. |
| Five hosts at 3 inputs a second, with the gain of `host/loop` too | 1.5% of a core, 115 context switches a second |
| 500 idle Bodies with clients, likewise, against `1453994` | 0.029 cores against 0.108. One live host was given up while they were formed, at a load average of 55. |
| 30 processes and 60 Bodies on four cores, at 60,000 inputs a second and 12% refused | **Needless plans in both runs.** In the one whose logs were kept, one process said nothing for over 2 s, the most that it can earn. Why is not known. At 184 inputs a second there were none. |

## Each idea by itself

    go test ./internal/core/liveness -run '^$' -bench Mesh -benchtime 20x

That is five modelled hosts for ten minutes, then one falls silent. A cell is the median in milliseconds until *all* the others have given up, then
datagrams a second in the whole mesh, which stand for wake-ups. At 3 inputs a second it includes some 165 ms of waiting for one. These rows are at `5cc9e09`.

| Design | Wire, busy | Wire, 3 a second | Wire, idle | Bad Wi-Fi, busy | Runs with a mistake, of 120 |
|---|---|---|---|---|---|
| Whole | 65; 21 | 300; 22 | 578; 22 | 629; 178 | 0 |
| Work is no probe | 1,120; 22 | 876; 22 | 578; 22 | 1,682; 42 | 0 |
| Nobody is asked | 541; 21 | 1,094; 22 | 828; 22 | 2,006; 161 | 1 |
| The first detector, by its own tables | 195; almost none | 275 after the loss; 200 | 275; 200 | 2,000 | 0 |

- **Work is the probe** buys the slow idle beat: a ninth of the datagrams, at no cost to a host that is needed. A host with only timers and sources is noticed within 1.1 s.
- **Ask the others** halves the wait of the host that notices, and brings along those whose links to it are idle. Only the leader's links are ever busy.
- **Make a mistake cheap** is built for clients: the old connection stays until a better one has said hello. They leave out the margins for TCP, dozing
  and being alone, which, with 20 ms off the hosts' own margin, took an idle sender from 350 ms to about 210. For hosts it is **not built**, so its gain is only bounded: a prepared successor could
  remove the 12 to 31 ms after the verdict, and nothing of the 560 on Wi-Fi. A mistake already costs just that, and 7 to 18 ms at the return.

| The whole, by setting: median; runs with a mistake, of 20 | Busy | 3 a second | Idle |
|---|---|---|---|
| Wire with hiccups of up to 60 ms | 73; 0 | 375; 0 | 614; 0 |
| 3% of packets lost | 285; 0 | 276; 0 | 614; 0 |
| 20% lost | 478; 0 | 556; 0 | 683; 0 |
| No UDP | 265; 0 | 574; 0 | 780; 0 |
| Bad Wi-Fi, each link stalling by itself as in the lab | 632; 0 | 852; 0 | 1,220; 0 |
| The same, with one radio for all of a host's links | 1,238; 0 | 1,365; **1** | 1,461; **2** |
| Round trips of 500 ms, 1% lost | 1,489; 0 | 1,183; 0 | 1,233; 0 |
| Every host stalls for 50 ms on average, five times a second | 1,132; **1** | 1,129; **1** | 1,282; **2** |

Those mistakes are the price of the speed. The ones that were traced came mostly in a link's first minute. No real radio was measured, nor 1,000 processes.

## Whose pause was it?

An effect took 490 ms to recover from a pause, and up to 1,380 as the pauses went on. We first blamed its lease, which is only 210 ms. That scenario wakes the
host as soon as the effect has moved, so it is away for 300 ms: too short to count as an absence, and so learnt from, three times over.

| Who | Learnt | Now (`c09e586`) |
|---|---|---|
| The host | To ask for six times the stall, 1.8 s, fading over 10 s | A sudden stop that cost its sessions is forgotten, unless another came in the 5 s before |
| Its peers | That the link can be 300 ms late, or on an idle link, as late as the last beat was old | Its beats say that it has just stopped, and they take the charge back |
| The host, of its idle links | That the probes which had waited for it were late. A young link then went on probation, and told the other end. | If the peer ended the session, the last second's charges are taken back. A debt is told only once it is a second old. |

We found the third only when the model's test still failed, and it also follows longer pauses. It is the likely cause of an idle reader's 440 ms, which came at a run's third loss.

| Real processes, ms | Before | After |
|---|---|---|
| An effect's host is paused, in order | 290 990 490 1,340 and 80 520 1,380 400 | 290 290 290 and 290 290 80 |
| An idle reader's slowest delivery, the leader paused | 79 to 444, and over 250 in 4 of 12 | 215 to 292, and over 250 in 1 of 10 |
| The same through one client, so an idle sender | | 215 to 250, of 4 |

The 290 is 80 to notice and replan, and the lease; 80 is a pause with no claim open. The idle reader's 220 is 67 for the sender to leave the host, 135 for the next host
to believe it, and the election. The model's mistakes, in 20 runs of ten minutes for each load on Wi-Fi, hiccups and stalls, are the same before and after.
It stops at a run's first mistake, though, and the cost comes after one: a flawless host that begins to stall, over 5 s apart, is given up each time.

## Keen hosts

Of a silent loss's 82 ms, 65 were the wait: a pledge of 20 and a margin of 45. Both allow for stalls that nobody has seen yet, so a host that has looked for long enough can do without part of them.

A host says that it is *keen* after [6 s](#why-hosts-were-seldom-keen), at first 10 s, of work in which no timer was over about 8 ms late, on a link that neither end has found late or lossy. Its margin is then 25 ms.
Where nearly every 10 ms has work, it also pledges 10 ms, which that work keeps with no further packet. A witness's probe counts as due at once, and probes come twice as often.
A client does the same while values reach it that densely. Anything else, an idle host and bad Wi-Fi included, is treated as before.

| Model, busy, 10 runs of ten minutes: median ms; datagrams a second; runs with a mistake | Before | Now |
|---|---|---|
| Wire | 66; 21; 0 | 36; 21; 0 |
| Wire with hiccups | 73; 36; 0 | 52; 45; 0 |
| 3% lost | 271; 474; 0 | 317; 646; 0 |
| 20% lost | 494; 381; 0 | 533; 386; 0 |
| Bad Wi-Fi | 634; 183; 0 | 634; 183; 0 |

The first version was keen too easily, and the model found each of these.

| Guess | What showed it | Now |
|---|---|---|
| The host's own record is enough | On one radio, the shorter pledge took 10 ms off a wait that only just covers its stalls: a mistake | The link must be flawless too |
| A probe can simply be dated 10 ms earlier | That also made answers 10 ms later, which put young links back on probation: 4 of 100 verdicts took over 300 ms | Only the verdict is moved. We first blamed, and mended, a lost opinion, which changed nothing. |
| Three seconds prove a host | With stalls of 10 ms, 6 of 400 runs had a mistake, against 2 | Ten seconds: the same 2 |
| A lossy link shows as a late one | Probes make up for losses, so it stayed keen: twice the datagrams at 3%, and a mistake at 20% | A silence that outlasts one probe ends it for 10 s |

The price is that a flawless host's first stall costs a plan from 35 ms on. [Real processes](recovery.md#a-silent-host-on-loopback) gain only while their machine lets them be punctual.

### Why hosts were seldom keen

We had blamed the busy machine. A log of each link's reasons, through six pauses, showed another in three: the host had not watched itself for 10 s on end.
A follower's share of an uneven load comes and goes, and one quiet second made it start again. So a lull now wears off a host's proof only as fast as it wears off the memory of its stalls (`1ca62409`).

Only 3 s and 10 s had been tried as the length of the proof. These are the model's runs with a mistake, of 1,000 busy ones of 15 s for each cell:

| Mean stall | 3 s | 5 s | **6 s** | 7 s | 10 s |
|---|---|---|---|---|---|
| 4 ms | 5 | 1 | 4 | 2 | 3 |
| 7 ms | 12 | 7 | 1 | 4 | 1 |
| 10 ms | 3 | 2 | 3 | 2 | 2 |
| 20 ms | 1 | 1 | 1 | 1 | 1 |

Six is the shortest that cannot be told from ten. The benchmark's losses are 8 s apart, so it gains more from this than a home whose hosts have long been busy.

The shorter proof let a link that loses 3% pass for flawless, since that showed only when a probe was lost too. A stream that falls 100 ms behind its datagrams now shows it as well (`58b55eca`).

In four turns at a load average of 280, the median of eight paused leaders went from 82 to 67 ms, and of followers from 80 to 74. The worst went from 103 to 155; we did not trace that one.
Ten minutes of bad Wi-Fi had no needless plan. That run refused 2.6% of its inputs, and had a pause of 2.6 s, on a disk that others kept busy. In 150 s of the same seed, side by side, neither the old build nor the new refused any.

## 106 needless plans among 60 Bodies

One run had them, and its logs were not kept. Every Body has every host, so one host that is given up and returns costs up to 120 plans.
Stopping one host once reproduced the figure: 104 plans for 150 ms, and 120 for 300 ms. So it was very likely a single stall, of a host that had been punctual until then. Other tenants took much of that VM during one of the three turns.

We suspected [the move into huge pages](huge-pages.md), which only such large heaps get, and whose pieces took up to 55 ms. But no stall of 30 ms followed any of 27 pieces that long.
Nine runs on three cores, with stalls of up to 53 ms, had no needless plan.

A host with many Bodies could ask for the 200 ms that one with many peers does. That would make each of its real losses four times as slow, to spare a rare mistake that loses no value. Nothing was changed.

## Why datagrams

A second TCP connection would escape the queue but not a lost packet, and would double the handshakes. QUIC would do both, but moves the data path to user space.
Neither was built. A datagram needs one key from TLS's exporter and a counter. Greetings and votes need order, so the stream carries them anyway, and a numbered
copy races it. That takes no acknowledgements, and nothing that is sent later can overtake them. A beat names the last write to the stream, so a path
that passes only small packets is still found out. This replaced the kernel's view of gaps, and the 2 s that a throttled host asked of everyone.

## Wrong guesses

| Guess | What showed it | Now |
|---|---|---|
| A stream that stands still can have the full 2 s | A simulator seed: the leader's links wedged one after another, for 5.1 s | Two of TCP's resends, and twice the patience |
| Witnesses are independent | With one radio for a host, 3 of 10 busy runs had a mistake | A link whose long silences nobody could vouch through doubles its patience |
| Three punctual seconds prove a link | 2 of 60 runs on Wi-Fi had a mistake in the first 5 s | A young link goes back on probation when late, and borrows the other direction's evidence |
| Any lateness should be told to the witnesses | 1,000 datagrams a second on an idle mesh with 20% lost | Probe first, tell at a quarter of the patience, and end probation after 10 s: 60 |
| An idle host knows its own stalls | It looks once a second. With stalls of 10 ms, 4 of 20 quiet runs had a mistake | It asks for 80 ms more while it dozes: none |
| A late timer measures a pause | After a doze it shows only the end, so a host back from 1.2 s away asked for a second more | A stall that its sessions did not survive is forgotten |
| Distance adds only to the wait for an answer | At 500 ms with 1% lost, every run had a mistake | Suspicion waits for the first probe's round trip, which costs 500 ms there |
| The first real runs, at 280 ms, were slow from noise | The patience was exactly 200 ms too long | The lab held each host's UDP port as its reservation. The fallback had been well tried. |
| A round trip that rises by at most a quarter for each beat is safe from stalls | A host woke to 114 queued beats, took a link of 3 ms for one of 6.6 s, and waited 10 s for the next lost leader | A trip of over 550 ms counts once for each trip |
| Its time names a write | Two shared an instant, the second stuck, and the datagrams showed nothing missing | No two writes have the same stamp |

## The first detector

This is the design of `1453994`, where its benchmark is. Summed lateness, pledges and the rule that each side answers for its own stalls come from it.

### Its problem

When a host falls silent, recovery cannot begin until its peers give up on it, so that wait is most of the recovery time.
The target is a median of 400 ms. The other target is no needless replan in ten minutes of bad Wi-Fi, where one packet in a
hundred takes 250 ms and some take far longer. No single timeout meets both.

### The options

Each detector was run on simulated links for 1,000 runs of ten minutes, on seeds that were not used for tuning:

    go test ./internal/host/transport -run '^$' -bench Detectors -benchtime 1000x

A cell gives the false losses in all 1,000 runs, then the median silence needed to notice a real loss. An idle link carries a
heartbeat every 100 ms, and a busy one a write every 5 ms.

| Link | Fixed 275 ms | Fixed 500 ms | Fixed 2 s | Worst lateness | Summed lateness |
|---|---|---|---|---|---|
| Wire, idle or busy | 0; 275 ms | 0; 500 ms | 0; 2 s | 0; 275 ms | 0; 275 ms, or 195 if busy |
| Wire with hiccups, idle | 0; 275 ms | 0; 500 ms | 0; 2 s | 0; 279 ms | 0; 281 ms |
| Wire with hiccups, busy | 0; 275 ms | 0; 500 ms | 0; 2 s | 0; 325 ms | 0; 287 ms |
| Wi-Fi with stalls, idle | 33,382 | 14,346 | 0; 2 s | 3,858; 871 ms | 0; 2 s |
| Wi-Fi with stalls, busy | 31,868 | 10,051 | 0; 2 s | 463; 1,009 ms | 0; 2 s |
| Wi-Fi, independent delays, idle | 119,091 | 28,210 | 0; 2 s | 1,123; 1,276 ms | 0; 2 s |
| Wi-Fi, independent delays, busy | 523,119 | 127,406 | 0; 2 s | 0; 2 s | 0; 2 s |

*Hiccups* are stops of up to 60 ms about every ten seconds, as on a loaded machine. Both Wi-Fi models have delays of 3 ms
typically, 20 ms at p90 and 250 ms at p99. What lies beyond p99 is an assumption: stalls of up to 600 ms in one, and delays of
up to 1 s in the other. No real radio was measured.

Both adaptive detectors measure *lateness*. Each write starts by saying how long its sender had been quiet, and
the receiver subtracts that from the gap it saw. This needs no common clock, and it works the same under load, when no
heartbeats are sent.

- **Worst lateness** allows 275 ms plus four times the worst lateness seen, fading over 15 s. It learns of long stalls only by
  meeting one, and has half forgotten by the next.
- **Summed lateness** allows 275 ms (195 on a busy link, as explained below) plus four times the *sum* of lateness beyond 10 ms, fading over 15 s, and at most 2 s. A bad
  link gives itself away by small delays, about one a second, long before a large one. A single hiccup counts for little.

Summed lateness is what it did. It pays 92 ms for the hiccups on a busy wire.

On real loopback sockets with the lab's `bad-wifi`, two meshes of five transports, one idle and one writing every 5 ms, ran for
ten minutes without a loss. That was one run, of the transport alone.

### What went wrong first

A new link has no evidence, so it starts at 2 s. At first that caution fell to nothing over five seconds, whatever
happened in them. Idle links then had false losses, and more weight only thinned them:

| Variant | False losses in 1,000 idle runs: stalls | independent |
|---|---|---|
| Five seconds of caution, weight 3 | 17 | 16 |
| The same, weight 5 | 5 | 8 |
| Weight 3; a late arrival prolongs caution by 1 s | 6 | 0 |
| The same, weight 4 | 9 | 0 |
| Weight 3; also, a write counts for at most 50 ms of the five seconds | 2 | 0 |
| The same, weight 4 | 0 | not run |

The stall model was recalibrated slightly after the third row, so the rows around it compare only roughly. Nine in a thousand
looks small, but five hosts have twenty directions to judge. Heartbeats 100 ms apart slip between short stalls, so an idle link
needs longer to show what it is: it now takes ten seconds to earn the short timeout, and a busy one five.

Independent delays are not used for the lab's `bad-wifi`. TCP keeps order, so on a busy link each write waits behind the
unluckiest before it, and the percentiles no longer hold. The stall model keeps them at any rate of traffic.

### What it does not do

- A link that is flawless except for a rare stall of more than about 175 ms can be given up on at each one. It reconnects at once.
- It learns from delays, and a link that bulk has filled drops packets instead. [Full links](full-links.md) has what was done about that.
- Heartbeats are per pair of hosts. A full mesh of 50 in one process on two threads spent 26 µs of CPU on each, sending and
  receiving together, which is 0.64 of a core. That was one run on a shared AMD EPYC virtual machine.

### What separate machines showed

On small virtual machines that were 60 to 88% busy, only 18 of 115 losses were noticed at 275 ms. Starvation and catching
up look like a bad link, and a host that has just returned is still under suspicion. The peers of one paused leader gave up
after 299, 300, 322, 430 and 2,000 ms, and the election waited for the last: recovery from a cut had a median of 820 ms and
a worst of 2,050.

Lowering the weights would have brought back false losses on Wi-Fi. Instead a member that loses a peer tells the others, and
each applies the least tolerance *to the silence that it is hearing at that moment*. A host on bad Wi-Fi is bad on all its
links, so nobody gives up early; and a link that is carrying bytes is not touched, so one broken link cannot spread.

### Whose silence is it?

That was not enough. A host paused for the second time in a minute took 419 to 784 ms to recover from, and in busy fleets
most links sat at 2 s. The sum was charging the link for four things that are not the link's.

| Cause | What is done now |
|---|---|
| The peer was away. Giving up added 1 s, and each new session was on probation again. | A link keeps its standing while the process and address are the same. A give-up counts only if the peer is back within 750 ms, and so was there all along. |
| The reader was paused or starved, and read punctual bytes late. | Silence counts only up to when the watcher was last awake. Once a link seems late, only up to when it last saw the socket *empty*, looking every 20 ms. |
| The sender was starved. | It measures its own stalls, and each write *pledges* the next: a heartbeat's period plus three times the worst recent stall. That is a maximum, since a hundred small stalls are no worse than one. |
| A large write was still arriving. | Silence is measured between bytes, not between writes. |

Kernel receive times were considered for the second row, and not built. `TCP_INFO` gives only the newest arrival, which on a
busy link is always just now, and it is Linux's alone. Also, a starved host used to excuse the *sum* of its own pauses, which
stretched 2 s to over 3. It now excuses the longest.

Pledges make a lower floor nearly free. A session that writes 100 times a second pledges 20 ms, which its data keeps for it,
so the same margin of 175 ms gives 195 in place of 275. The client's limit [fell to match](client-connection.md).

Each row is one run of 20 pauses on 4 cores of an AMD EPYC VM, beside other experiments. The first two shared a VM.

| Design | Median (worst) |
|---|---|
| Before, at `9387e5e` | 555 ms (857) |
| As above | 227 ms (363), and 226 (490) on another VM |
| A margin of 80 ms, and 110 for the client (`49b66d9`) | 128 ms (156) |

**Why not 80 ms.** It is about half of etcd with tight timers, and it caused no needless replan in three minutes past the peak,
or in three on 2 cores with bursts of up to 39 spinning processes. But there p99.9 was 332 ms against 215. And an idle link
learns of a lost packet only from the next, 100 ms later, so one loss on a clean wire would be a replan. Loopback loses
nothing, so these runs cannot show that. A margin that short on busy links alone may be safe; it needs trying on real ones.

| Check of the kept design, one run each | Result |
|---|---|
| Ten minutes of bad Wi-Fi, at 5,000 inputs a second and at 3 (shared machine) | No needless replan |
| Ten minutes at 300,000 a second on 4 cores, 58% refused (shared machine) | None |
| Three minutes with the spinning processes | None |
| 12 pauses on bad Wi-Fi | 2.2 s (2.5) |
| 16 pauses among 8 hosts, with a second 200 ms after each | 508 ms (646) |
| 4 pauses and 4 kills with large state, after 70 s at 4,000 a second | 289 ms (395), and 55 ms (147) |
| An HTTP effect, its host paused 10 times and killed 10 times | 1.21 s (1.24), and 1.02 s (1.04); 1 s of each is its lease |
| Slowest recovery in storms of 150 Bodies on 5 cores, two seeds | 0.56 and 0.58 s, against 1.00 and 1.02 before |

The storms' two builds differed in other ways too, and their cores were under half busy. Cuts between separate busy machines
were not measured again.

**What it costs.** While a link seems late its host wakes more often: 50 times a second if there is traffic, and about 20 if
not, against 10. At first it was always 50, for a minute after any busy spell, which showed in [idle CPU](idle.md).

## Every wait, added up

| Event | Peers notice |
|---|---|
| The process exits or is killed | At once, from the closed connection |
| A host falls silent while work flows | After 65 ms, or 35 to 45 if it is keen, if another member finds it silent too |
| An idle host falls silent | 135 ms after it is next sent anything, and within 1.1 s anyway |
| The same on bad Wi-Fi, or on a link less than 3 s old | 560 ms later, or twice that if all its links stall together |
| The same on a long path | One or two round trips later |
| The same if it is short of CPU | Later by six times its longest recent stall |
| The same without UDP, or if it has over 16 peers | 200 ms later for each; with so many peers, busy counts as idle |
| Only one link breaks, or there is no third member to ask | After twice as long, and at least 250 ms later; without UDP, after 2 s |
| Heartbeats pass, but the connection stands still | After 0.7 s, or up to 2 s on a link with delays |
| One member restarts | At once, for that Body only |
| A worker loop is stuck, as in a component that never returns | After about 2 s, or 4.5 s on a host that is short of CPU, for the Bodies on that loop |

No silence is waited out for more than 2 s. A host does not count its own pauses against its peers.
A lost peer is dialled again at once, then at pauses that grow to 1 s, and after about a
minute to 4 s. For 5 minutes, a dial that gets no answer opens a further socket every 400 ms. A host that starts dials everyone at once, and keeps to 1 s for each peer until it has met it.

## The waits in full

| A host that | Is given up |
|---|---|
| Exits or is killed | At once |
| Falls silent while work flows | After 65 ms, if another member agrees. That falls to 35 ms under dense work, once the host and its link have been punctual for 6 s. |
| Falls silent while idle | Within 1.1 s, or 135 ms after it is next needed |

These conditions lengthen the wait:

| Condition | Added time |
|---|---|
| Bad Wi-Fi, or a link under 3 s old | 560 ms |
| A long path | One or two round trips |
| UDP blocked, or over 16 peers | 200 ms each |
| No third member to ask, or one broken link | As long again, and at least 250 ms |
| A host that is short of CPU | Six times its longest recent stall |

The wait is never longer than 2 s.
