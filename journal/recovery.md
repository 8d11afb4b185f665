# The round trips of a recovery

**Decision.** Holders that lose their leader announce a ballot, which stands until it is withdrawn, and all pick the same successor from those. Lines open while its first
entry is saved, and runners start, with their first values, before the plan is saved. Every wait adds a round trip that is timed when the wait begins.
At a distance, whatever only improves a working Body waits until the last plan has had its time.

## Counting

From the first holder's noticing the loss until a moved component has a value in hand:

| Step | Before | Now | How |
|---|---|---|---|
| The others notice; pre-vote | 1 to 1.5 | 1 | An announced end of the log counts as a pre-vote |
| The first in turn has a short log | 0 to 1 | 0 | Everybody knows whose log can win |
| Vote | 1, a sync | 1, a sync | |
| A rejected probe | 0 to 1 | 0 | Raft is told the rejection that it would get |
| First entry | 1, a sync | 1, a sync | |
| Lines open | 1 | 0 | Beside the first entry |
| Plan | 1, a sync | 0 | Steps follow the plan in the log, so runners need not wait for it |
| Start, ask for values, get them | 1.5 | 0.5 | The first values go with the start |
| **Round trips, syncs** | **6.5 to 9, 3** | **3.5, 2** | |

The value then takes its usual way: a round trip for each host on its path, and a commit. `core/timing/recovery_test.go` adds up the same steps.

Neither presumed answer bears on safety. A pre-vote only keeps terms from rising, and a rejection only moves a probe back.
An early start is made only if no step is unsaved, and neither the program nor the time changes. After an election that is the usual case.

## What each change gains

Simulated, 200 seeds for each cell: a leader's power is cut, and the time runs until every output has delivered a value sent afterwards.
Delays vary by a third. The detector of these commits took 0.3 to 2 s. Median (worst) in ms, and how many took over 5 s:

| Commit | 100 ms | 300 ms | 500 ms |
|---|---|---|---|
| `5462a55`, before | 1,391 (4,184), 0 | 3,441 (7,964), 15 | 5,463 (12,380), 142 |
| `f2c8723`, the election, early lines and timed waits | 1,045 (2,782), 0 | 2,344 (4,418), 0 | 3,727 (5,891), 14 |
| `233c93e`, early start and first values | 923 (2,638), 0 | 1,981 (4,171), 0 | 3,159 (5,455), 4 |

The parts of each commit were not measured apart. Plans that left out a live host (`far-plans`) went from 70 of 100 seeds to none with the first.

Five real processes with fixed delays and 4 ms syncs, 500 inputs a second, six losses of each kind, half of the leader, without the wait for an input.
The machine was busy, which matters little beside these delays. No run made a needless plan.

| `bench --conditions` | Killed | Paused |
|---|---|---|
| `100ms` | 485 (1,467) | 758 (1,242) |
| `500ms` | 2,304 (2,783) | 2,728 (3,175) |

## Timing the link

A probe goes with each greeting, and every wait begins with a greeting. While the probe is out, its age counts as the round trip, so a wait
stretches by itself if the link has got slower, and a Body at rest sends nothing. The transport's own figure would miss relays and busy loops.

## Wrong guesses

- **That the stories measured recovery.** After the first two commits 68 of 100 seeds still failed at 500 ms, and with the product's own sizes 4. The simulator
  draws windows as small as 256 bytes, and one of those per round trip is less than the load. One such seed failed with no fault at all. Stories at a distance now keep the real windows.
- **That waits should go by the nearest majority.** Two near holders then gave a far candidate no time, and deposed it before its first word, up to 20 terms running. They go by the farthest holder.
- **That an unanswered probe means distance.** A member whose large packets vanish then held each plan for 1.25 s. A plan now allows no more than the longest trip that has been completed with anybody.
- **That any announced end will do as a pre-vote.** One from a holder that had since voted let a latecomer depose the winner. It counts only if no term has begun since that holder's last entry.
- **That a greeting may always overtake.** The news of a resignation passed the term's last entries, so the successor seemed unable to win, and the old leader won and resigned in a loop.
- **That the leader's own list shows every unsaved step.** It missed one that came in pieces, and in 1 seed of 5,000 a runner started from before that step and stuck. The ledger's versions now decide.
- Two more faults showed only at a distance. A standby had 100 ms to acknowledge, so a busy Body kept one holder for ever. And a returning host waited 3 s for a quick answer about the time.

## The tail at 500 ms

After the above, 5 of 1,500 seeds of `far-hosts` and 22 of 1,000 of `harsh-far` missed 5 s. One mishap costs a trip or two, and a miss was two or three of them together.
So the limit was lowered to 4.4 s while tracing, which showed each kind by itself.

| Kind | Cost | Remedy | Commit |
|---|---|---|---|
| A greeting waited for the other side's challenge | Half a trip for each session | The session's own nonce is the challenge | `83c0702` |
| A runner waited for a quick answer about the time | Up to 3 s, always through a relay | It starts on the first answer; timers go by the bounds | `83c0702` |
| A rebooted holder was planned out, and then in | A plan | It is not away while it is in touch | `83c0702` |
| A pre-vote was lost, crossed or held back | 2 or 3 trips of timer | Ballots: state, not messages, so there is nothing to lose. No random backoff | `c3fa6b2` |
| A vote was asked for before the greeting, or of a holder yet to start | A campaign | Greet first, and ask each new contact | `475fc5b` |
| A small snapshot waited for its offer's answer | A trip | It follows at once | `475fc5b` |
| A plan or hand-over that nothing waited for threw away the work under way | 4 to 8 trips | It waits 8 trips after a plan, and a hand-over 16 | `475fc5b` |
| The kernel repeats a SYN after 1 s, and a dial lasted 2.5 s | Up to 2.5 s after a heal | A further socket every 400 ms, for 5 minutes after a loss | `9f10b9d` |
| A flapping leader saved a little every second, so was never wedged | Unbounded | Its stalls add up, and it resigns | `0ffbe43` |
| A client took the way to a farther leader for a queue | Its least credit, for good | A grant carries the host's quickest answer | `0ffbe43` |

| Failed seeds | Before | `83c0702` | `c3fa6b2`, limit 4.4 s | With TCP's backoff and every other harshness | `0ffbe43` |
|---|---|---|---|---|---|
| `harsh-far` | 22 of 1,000 | 11 of 1,000 | 6 of 1,800 | 12 of 4,500 | 2 of 3,500 |

The second and last columns include the changes to the check, below. In the last, the median recovery is 0.3 s, the 99th percentile 3.1 s and the 99.9th 4.5 s.
The slowest have every host starting cold: dialling takes three trips, the greeting and clearing the reboot two, and the recovery itself 3.5.

One remedy brought a fault, in 1 seed of 2,500. A small snapshot could pass its sender's greeting and be dropped, and that replica then never caught up. The receiver now says that it missed a page.

### What the check asks

It asked for a new value at every output within 5 s. The promise is that components *run*. A value that visits three hosts at 500 ms, one through a relay, is on its way for over 3 s with no fault at all.

- Where the links alone cost a value over 1 s, every component on its route must run within 5 s, for a leader with a majority, and the value is allowed the excess (`sim/travel.go`). Other routes are judged as before.

For a while, each cut of a far flapping leader also restarted the clock, since nobody can tell it from one that has recovered until it fails again. Of 400 seeds of `far-flapping`,
16 fail without that, 6 with 2.5 s of it, and none with 5 s. But it narrowed the promise, and the check was not wrong, so `1f87f44` took it out. Those runs are misses.

A review tried the check on broken builds. The table has the runs that fail, as they should.

| Runners | Story, seeds | A value in 5 s | With the allowances | Backlog only while it drains |
|---|---|---|---|---|
| Start 3 s late | `far-hosts`, 100 | 86 | 84 | |
| Start, but idle for 3 s | `far-hosts`, 100 | | 84 | |
| Idle for 4.5 s | `harsh-narrow`, 60 | 21 | 19 | 19 |
| Idle for 5 s | `stranded-blobs`, 60 | 52 | 35 | 37 |

So where every value is a blob, a few idle seconds can still hide in a backlog's allowance, which reached 13.5 s there. With the true build, 1 run in about 3,400 passed only by an allowance, of which it used 122 ms.

### On real processes

Five hosts in network namespaces, 200 to 300 ms apart, 300 values a second, cuts of 8 s, on a busy machine. Each figure is one cut: the longest wait of a new value, in seconds.

| | Before | Eager dials, ballots | A wider first window | Hand-over after 16 trips | Credit in hand | The hub first |
|---|---|---|---|---|---|---|
| A majority only through one member | 4.9, 4.9 | 3.7, 4.4 | 4.1, 3.7 | 5.5, 4.2 | 6.2, 4.1 | 3.6, 4.2, 3.6, 3.9 |
| A split with no majority heals | 5.3, 5.9 | 5.6, 3.7 | 6.1, 4.9 | 5.4, 4.8 | 5.7, 4.1 | 4.0, 3.4, 4.4, 6.3 |

Two cuts say little of a tail, and each column is better read as the next mishap found. After a heal the plan is live in 1.9 s, where it took 3.1. The rest is the 8 s of values that senders have queued, which go first.

- 6.1: the winner thought itself shaky, and handed over as they drained.
- 5.4 and 5.5: a sender's credit only doubled with each answer, so its queue took three rounds. A far sender now has credit in hand.
- 6.2: a spoke had a tunnel in time and won, so every commit took a relay. One that reaches a majority directly now goes first. In `far-hub` the spokes notice together, and this changes nothing.
- 5.7: three holders stood within 130 ms, each knowing only some of the others. That cost 0.6 s, and remains.
- 6.3: the plan was live after 2 s. One sender's first large batch was answered late, which cut its credit, so its queue took four more rounds. That remains.

The simulator had hidden this. Its links came back the moment that a cut healed, where TCP backs off and a dial may have just failed; far links now do both (`d62c1fa`).
Its clients sat beside their host, so credit never met a distance; they now have a trip of their own (`far-senders`). Its readers and its clients' search are still stand-ins, since the real ones are goroutines.

## What is left

- **Large values.** One costs about four more trips at each host: to reserve, for holders to pull, to say so, and for the reader to pull. Its component stands still meanwhile, so outputs
  fall behind with no fault, though plans are live in 1.4 to 2.3 s. `far-large-values` fails [5 of 300](bugs/far-large-values.md), and the other far stories keep real windows and light values. Without that, `far-hosts-100` fails 5 of 3,500 and `far-hub` 15 of 300.
  An allowance in the check left 25 of 1,000, and was dropped. The cure is to let a component go on while its large step lands.
- **Not built:** committing the first entry by the ballots, and the first greeting inside the TLS handshake. Each would save a trip.

## Why a change of holders needs both majorities

Take old holders A, B, C and new ones C, D, E. The groups {A, B} and {D, E} share no member. No state may let both go on, since they could be cut from each other and fork.
At first {A, B} may go on, and in the end {D, E}. A step of any protocol happens at one host, and a group that is cut off cannot tell that a step happened outside it. So {A, B} must have given up its right
by a step of its own before {D, E} takes it up by another, and between the two steps neither may go on, though each is a majority of one set. Designs only move or shorten that time. Here it lasts for two commits,
after the new holders have their copies.

## A kill on loopback

Over half of the whole time is no recovery at all: the rarest path of the reference load gets an input only every 20 ms or so, and in 24 losses may wait 100.
`bench` gives that wait apart. For the rest we timed the steps of all six processes on one clock, on three cores of an idle VM, for three kills of the leader before and three after.

| Milliseconds for | Before | Now | Least | |
|---|---|---|---|---|
| The kernel, which frees the memory before it closes the sockets | 3.3 to 4.1 | 4.3 to 6.3 | 1 | It grows with the heap: a bare process takes 1 ms, one with 25 MiB 4, and one with 100 MiB 11 |
| Until the vote is won | 4.4 to 8.8 | 3.7 to 4.3 | 1 | A sync. Before, the client's handshakes took the cores. |
| The term's first entry | 1.9 to 2.6 | 2.7 to 3.4 | 1 | A sync, with the entries that the other holder was yet to get |
| Opening, placing and starting | 1.1 to 1.6 | 1.6 to 2.9 | 0.5 | |
| The runners' first round | 1.7 to 2.3 | 2.8 to 4.6 | 0.5 | Cold tables, and the state's index. The later kills came after longer runs, with more of both. |
| Until the last output has a value | 2.3 to 4.4 | 2.6 to 5 | 1 | One or two commits |
| Beside those, a client of the lost host is away | 6.7 to 9.6 | 0.7 to 4.1 | 0.2 | |

Without the wait for an input, a killed follower now takes 7 to 12 ms, and a killed leader 14 to 25, against 8 to 18 and 19 to 36. The quick leaders were a run's first.
That is six leaders and four followers. Four of each on a VM that had just been starved by other tenants, two runs at once, took 34 to 105 and 11 to 28; we did not trace those.
The target of 15 ms is **missed for leaders**. No step is over a quarter of it any more.

**A client keeps a second, idle connection** (`89c4b75`). On losing its host it asks that one for a hello, and dials everyone only if none comes in 10 ms. It puts off a further move, to the leader,
for 100 ms. The same connection hears of each plan, so it replaced the request with which an idle reader watched its host. It costs a session on one more host, and a beat a minute.
It gained less than we hoped: the client had come last in every trace on a loaded machine, but on an idle one the hosts were hardly sooner.

**State is indexed during the election** (`90e9b60`). Replicas only append changes, so the first read after a loss indexed up to 10 s of them, in 4 to 6 ms. A holder without a leader now does that in
slices between its messages, which took 3.6 and about 4 of those ms out of the runners' first round in two traces. The slices delay its votes a little, and no gain in the whole was shown.
Later traces showed the harm: both holders spun for 4 to 6 ms, and a vote's write that took 0.8 ms on one took 3.1 on the other.

**So a host with time to spare indexes ahead** (`cbb2a9af`): one slice in 50 ms at most, in a round that it has anyway. That is a five-hundredth of a core at worst, and nothing for a crowded host or a quiet Body.
In alternating runs at a load average of over 100, ten losses in each cell, a killed leader went from 38.5 to 33.8 ms at the median, and a follower from 23.7 to 16.8. The noise there is as large as the gain, but the spinning is gone from the traces.

**A follower keeps its last 16 entries in memory,** up to 32 KiB. The winner had read from disk what the other holder was yet to get. That round took 0.8 to 1.6 ms in four traces, and 0.2 to 0.7 in four after.

A killed leader is still **far from the newer target of 10 ms**: 13 at best, and 25.6 at the median of ten, at a load average of 80. One trace of 19.7 ms, between those two changes, reads:

| ms | What has happened | In series |
|---|---|---|
| 5.6 to 7.0 | The kernel has freed the memory, and closed the sockets | |
| 7.0 | The ballots have crossed, and one holder stands | Half a trip |
| 8.9 | It has won | A trip, a sync |
| 11.4 | Its first entry is saved | A trip, a sync |
| 13.2 | The plan is proposed, and all runners have started | Half a trip |
| 19.9 | The first values are saved, behind the plan | Two trips, two or three syncs |

| Argued, not built | Gain | Why not |
|---|---|---|
| A vote saved in advance, for a named heir | A sync | A vote also promises to take no more of the old term, so every restart of a holder would have to depose the leader |
| A child process that shares the memory, so that sockets close first | 3 to 5 ms | It needs assembly for each processor, and helps only a killed process |
| The plan rides with the first values | Under a sync | Its write already overlaps the runners' start, and effects and idle readers wait for it |

| Not kept | Gain | Why not |
|---|---|---|
| Huge pages for the heap (a trial edit) | Sockets closed after 2.5 to 3.6 ms, against 3.6 to 6.8 | 3 MiB of the 50, and it helps only a killed process, not a host that loses power |
| Short time slices (`c4b5030`) | None: 16 to 30 ms for a leader | [They cost CPU](rounds.md#the-tail) |
| Starting runners before the first entry is saved | At most 3 ms | Not built. They start from applied state, and entries of the last term cannot be applied sooner. |

[A later look](recovery-steps.md) took work out from between these steps, and built the child process.

## A silent host on loopback

[Keen hosts](failure-detection.md#keen-hosts) take 30 ms off the wait. These runs took turns on a machine with a load average of 50 to 130, where hosts were often not punctual. Each has 20 losses, half of the leader.

| ms: least, median (worst) | Before | With keen hosts, at `b072f00a` |
|---|---|---|
| Reference load, the leader paused | 74, 87 (113) | 49, 85 (175) |
| A follower paused | 52, 76 (167) | 41, 76 (103) |
| From device to device, any host paused | 12, 95 (945) | 10, 52 (99) |
| The same, killed | 10, 20 (53) | 7, 19 (41) |

Eight of the 20 reference losses took 41 to 62 ms, against one before, but the median did not move. So the target of 50 is **not shown**, and needs a quiet machine. At a load average of 300, 20 losses took 95 to 305 ms.
Ten minutes of bad Wi-Fi at 5,000 inputs a second had no needless plan.

## Leaving and returning with much state

`scripts/figures . big-term` adds 4 KiB of state with each of 4,000 inputs a second, and after 1 GiB stops a host. In one run, with files in memory on a busy VM, the slowest
delivery was 35 to 131 ms as a host left, and 35 to 277 as it returned: the target of 50 is **missed**, for holders. That load has a p99 of 36 ms without any loss.
A trace on another machine showed no step that grows with the state. The hand-over took 23 ms, and a returning holder applied what it had missed in turns of 20 to 30 ms, beside its checkpoints.
A later trace, with a quarter of that state, found the same turns. It had pauses of 36 to 92 ms at a load average of 130, where a round often had the processor for a fifth of its time. With 1 GiB at a load average of 300, eight losses had pauses of 56 to 198 ms, and 51 to 640 on the return. Nothing was changed for it.

A third run, on disk and at a load average of 30 to 130, sampled every process 499 times a second, and logged each turn of over 8 ms. Its pauses were 48 to 257 ms as a host left, and 43 to 153 as it returned.
**With no loss at all, its slowest value took 88 ms.** From a leader's giving up to the next plan took 9 to 26 ms.
The twenty turns of 20 ms or more took 496 ms together, and had the processor for 118. Of that, two fifths applied entries, and a quarter read cold keys from the store.
In the 200 ms after a host left, all processes used no more processor time than in the calm, and after a return a quarter more. So on that machine the turns are long because they are off the processor, and the target can be judged only on a quiet one.
Each departure also costs a second plan, when the host has gone. Nothing was changed.

## The known misses in full

**Known misses** are [open bugs](../docs/known-issues.md), which cost time but no value. `bodylab sim --story NAME` shows each:

| When | Story | Runs that fail |
|---|---|---|
| Large values, or small windows, at round trips of 300 ms | `far-large-values` | 1%, and one of 300 was behind for 69 s |
| The same at up to 500 ms | `far-plans` | 2%, and about 10% under the faults of `far-hosts` or `far-restart` |
| A distant leader's links flap | `far-flapping` | 1 to 2%, and 17% with large values |
| New values wait behind a backlog, on hosts that are short of time | `strained-hosts` | 0.7%, by up to 22 s |
| A near leader's links flap | `near-flapping` | 0.05% |
| Several faults at once at round trips near 500 ms | `harsh-far` | 0.05% |
| Values of 4 KiB are three times what links of 2 Mbit/s carry | `narrow-large-state` | 10%, by up to a minute |

Of 100,000 new seeds of the simulator, 30 had a late recovery, of up to 10 s. None lost a value or forked.

On hosts with no processor time to spare, new values have taken 8.1 s under overload, 7.6 s when a loss followed another holder's return, and over 30 s with 300 Bodies on two cores.
Among [12,000 Bodies on 800 cores](fleet.md#the-whole-fleet-again), about one recovery in 14 was late.
A single HTTP send past a cut link takes about 7 s at round trips of 500 ms.
