# A host's memory for timers and deliveries

Buffers and keyed state already went by a share of an eighth of the host's memory. Two things grew outside it, and each could kill a host: [timers](bugs/timers-escape-allow-memory.md), and [what waits for an MQTT subscriber](bugs/stalled-subscribers-fill-memory.md).
Only the chosen designs were built. The others were weighed on paper.

There is still no single account. Only timers draw on `credit.Account`. Buffers and keyed state have their share, calls their room, large publishes their intake and deliveries their pool, and each has a bound, but nothing bounds the sum.
To join them, each would need a way to give memory back when another grows. That is more code and not less, so it was not built.

## Timers

| Option | Verdict |
|---|---|
| Keep timers on disk, and only the next ones in memory | The best for users, since nothing would stop. It needs an index by time in the ledger, and each `SetTimer` could miss as a key does. |
| Fail the value that sets one too many | The value would fail on one host and pass on another, and be lost to its rule. |
| Have the leader refuse inputs | Values on their way, clocks and loops set timers too, and a host would still read all saved timers at its start. To refuse early as well would also refuse the heartbeats that keep a `watchdog` quiet. |
| Keep the component, and only let its timers fire | A `debounce` must take earlier values before a timer fires, so it would wait in silence. |
| Treat it as a call that has no room | Chosen at first, and now only for a call that moves them all. The host says that it cannot run the component, so the plan moves it, or refuses it with the reason. Nothing new is stored or sent. |

The bound is the lesser of the Body's allowance and its part in the host's account, which is half of the machine. A Body may hold four times what the account has left, as on a disk. So the largest Body gives way first, and a neighbour still has room.

The allowance bounds timers, and separately calls and buffers, so a Body that uses all three can have more than it in all. The collector's garbage comes on top.

In three alternating runs on a busy machine, `BenchmarkKind/debounce` took 2,032 to 2,204 ns without the counting and 2,032 to 2,606 with it. `BenchmarkInput/reference` for one Body took 314 to 516 and 346 to 453. The noise is too large to show the cost.

## Paging the timers

Refusing a component [stopped it for as long as the bound stood](bugs/timers-escape-allow-memory.md#overdue-timers-did-not-fire), though firing would have made room.

| Option | Verdict |
|---|---|
| An index by time in the ledger | Each timer would be written twice, in every home. A Body at version 6 has none. |
| Pack the timers in memory | About eight times as many fit, and then it stops as before. |
| **Keep the earliest in memory, and find the next by reading all again** | Chosen. Nothing new is stored, and a Body within its bound does no more work. |

Past the bound, the components with the most wait until their steps are saved, and drop the later half. One stand-in, the *edge*, stays in the heap at the time of the first that was dropped. So all the rules of order hold without knowing about paging.
When the edge is due, the component reads its pages as at a start, and keeps the earliest that fit. A call that names a timer which is not in memory is undone, and made again once the leader has given that, with the names of the next 256 calls.

The question is the old one for pages, with the component named more than once. An earlier leader answers with whole pages, so it needs no new version. We first took one name from each, and an independent tester (a model) measured 150 values a second during an upgrade. A page now settles all the names that it spans, and that tester's 80,000 values took 7 s in one run.

**Cost.** With N timers and room for K, firing all reads them about 2N/K times, and the component's values wait during each reading. Memory can pass the bound by one page, one round or one errand, and each component may keep 64 timers.

**Wrong guesses.**

- We ran the simulator on a build with no room and a floor of three timers. Its alarm, whose timers are named by the time, never got on: each try named another timer. A call that misses twice now runs apart, and its result is kept while the names are looked up. That build then passed 300 seeds of `chaos`, and failed no more of 1,782 seeds of `order` than the usual one.
- On a real host, one page fired for each `traffic` command, and then nothing. A leader tells of saved steps only when asked, or with other news. The runner's own tests tell at once.

A call that moves all timers still needs them all. Components take turns at that, and one that cannot fit is refused. Its host tries again in another program, with more room, or once after each other member that has had the component, which needs no ledger.

## Deliveries

| Option | Verdict |
|---|---|
| Have the listener close connections when its memory is short | A burst to healthy subscribers would close them, and lose what clean sessions had. |
| Write stalled messages to a file | It needs a bound of its own, wears a card, and some hosts have no disk. |
| Send large messages in pieces | It would hold up nobody, but changes the link's protocol. |
| Have the broker count what each listener holds, and wait | Chosen. The queues are on disk already, and the listener already reports what its sockets take. |

Each connection may have 32 KiB of small messages without drawing, so ordinary traffic never waits for the pool. That is also as much as a listener writes without a report. A message that goes to many in one batch is in memory once, and draws once.

Waiting alone would let eight dead devices without a keep-alive stop all large messages for good. So a connection is closed, with a report, if it holds some of the pool, has taken nothing for the broker's usual 30 s, and others wait.
The first design counted only whole messages as progress. Ten frames that share a link of 1 MB/s would then all be closed just before they finished, again and again. So a listener also reports each second in which a socket has taken part of one.

The pool has a fixed size, since the leader does not know the memory of a listener's host, and each Body that serves MQTT has its own.
