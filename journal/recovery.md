# The round trips of a recovery

**Decision.** Holders that lose their leader announce where their logs end, and all pick the same successor from that. Lines open while its first
entry is saved, and runners start, with their first values, before the plan is saved. Every wait adds a round trip that is timed when the wait begins.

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

## What is left at 500 ms

About 3 of 1,000 seeds of `far-hosts` and 1 to 3 in 100 of `harsh-far` still miss 5 s. Either the loss took 2 s to
believe and the path is long, or hosts had to start first: dialling takes three round trips, and greeting and clearing a reboot two more.
Making the plan at the election would save one more trip, but needs lines to a candidate, and a tip over entries that are not yet applied. It was not built.

## A kill on loopback

Over half of the old figure was no recovery at all: the rarest path of the reference load gets an input only every 20 ms or so. `bench` now gives
that wait apart. The rest goes, in order, to:

| For | Needs |
|---|---|
| The kernel, which frees a killed process's memory before it closes its sockets | The largest part of a follower's loss, and none of it ours |
| The vote, then the first entry | A sync each, and only if the leader was lost |
| Placing, and making the runners | About 1 ms for 200 components |
| The first value's commit | A sync, shared with the plan |
| A client of the lost host | Handshakes with the other members, and again if it prefers the leader and chose before there was one |

Traces on a loaded machine put the client last in every loss of the leader. A spare connection to the likely successor would take it off the path.
Putting off its second move by 100 ms made no difference beyond the noise, in two alternating pairs of runs, and was dropped.
