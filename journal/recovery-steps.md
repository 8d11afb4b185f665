# What a recovery does that it need not

**Decision.** A recovery keeps [its round trips and syncs](recovery.md). What changed is the work between them, a plan that came too soon, and two waits that ran one after the other.
A killed leader still misses its target of 10 ms.

## How we looked

Thirty functions of the hosts and the client noted their times on one clock. `perf` sampled all six processes, and only the samples between a kill and its recovery were kept.
Everything ran on three cores of a VM with a load average of 50 to 380, so all times here are longer than a quiet machine's, and only those taken in turns can be compared.

| Step, in ms, over three traces of a killed leader | Took | Least |
|---|---|---|
| The kernel frees the memory and closes the sockets | 7.7 to 9.5 | 1 |
| Ballots and votes | 3 to 7 | 1 |
| The term's first entry | 1.3 to 3.5 | 1 |
| Opening, placing, and sending the starts | 2 to 3.4 | 0.5 |
| The first values, until the last output has one | about 20 | 1.5 |

The new leader's rounds took 13 ms of the processor, as the mean of ten kills under the profiler. No function had much of that, but traces did together: 0.9 ms to note them, 1.1 to file them, and 1.9 for the single calls that they need.

## What was changed

| Change | Its own gain |
|---|---|
| A host that inherits a flood traces nothing at first (`2b1b2ea0`). That rule existed, but went by the values that this host had been fed, and an heir often had none. Each replica now counts what enters the Body. | Up to 3.9 ms of the leader's rounds |
| A round that has a ballot or a vote to send indexes no state (`d3f0c91c`) | 0.1 to 0.4 ms at each of three steps |
| The starts and the plan leave before the leader's own runner is built (the same) | 0.3 to 2 ms for the other hosts |
| A member is not sent the view that its greeting names (the same) | About 0.2 ms at each |
| The new leader files waiting values while its first entry is saved (`5a8d808a`) | Up to 0.6 ms |
| Members without a replica hear of no ballots (`7197500d`) | Three greetings from each holder to each of them. No gain in time was shown. |
| The plan for a host that has handed over and gone waits 120 ms (`d3f0c91c`) | See below |
| A client tells its standby when its host is 11 ms late (`dcc00fc9`) | See below |

The gains in the first five rows are the profile's cost of what was taken out of the way. Three turns of nine kills each measured those rows together, without the wait for an input:

| Median (least, worst), ms | Before | After | And with an heir to the memory |
|---|---|---|---|
| 15 leaders | 38.6 (24, 58) | 33.3 (22, 52) | 25.2 (12, 38) |
| 12 followers | 20.5 (14, 37) | 15.2 (10, 28) | 14.3 (7, 23) |

**Leaving.** A follower that leaves gets one plan that moves its work, and another when it has gone. The second came 7 ms after the first, and threw away what the heirs had begun, so the two pauses were one long one.
It now waits, unless the host still had components or claims. A leader's second plan already did. Leaving it out would be better, but a plan also records which holders are away.

**A quiet Body.** Its sender waited 67 ms for a silent leader and moved. Only then did any host have work for the leader, and begin its own 135 ms.
The standby's host now nudges its peers 34 ms sooner. Two losses took 218 and 276 ms before, and two 188 and 196 after. In the slowest, the leader had asked for 26 ms more, for a stall.
The hint is an id on a request that hosts already answer, so older ones ignore it.

## On a quiet machine

`c718c168` and `9d239395` took three turns at `scripts/figures --runs 1 . kill+kill+pause+pause+term+term+idle-reader+idle-reader`, on a VM with 32 cores of an AMD EPYC.
The later commit also has [keener hosts](failure-detection.md#why-hosts-were-seldom-keen), and other work on CPU.

| Median (worst), ms | Losses | Target | Before | After |
|---|---|---|---|---|
| A killed leader, without the wait for an input | 12 | 10, **missed** | 22 (35) | 20 (28) |
| A silent host | 24 | 50 (100), **missed** at the median | 78 (99) | 62 (89) |
| The same without the wait for an input | 24 | | 73 (93) | 49 (84) |
| The pause as a follower leaves | 12 | | 11 (17) | 8 (14) |
| The worst as any host leaves | 24 | 50 | 25 | 30 |
| An idle reader's silent leader | 12 | 250, **missed** once | 219 (256) | 182 (285) |

The killed leader's gain is within the noise. The 285 was a run's first loss, and was not traced; the next worst was 213. Leaving with 1 GiB of state was not measured again.

## Not kept

**An heir to the memory** (`6323ad25`) is a tiny process that shares the host's. Linux then closes a killed host's sockets at once, and frees the memory later.
It gave the largest gain of all, as the table shows, and still not 10 ms. It needs assembly for each processor, and does nothing for a power cut. The kernel's killer for lack of memory takes both processes.
Every host would show twice in `ps`, each with all its memory, and its program file would stay busy for a moment after every exit. That is too much for a few milliseconds after a crash.

## What is left

The kernel's part alone is over half of the target. The rest of the leader's rounds is flat: compiling chains, cold reads of state, JSON for greetings and views, and the values that queued meanwhile.
A standby runner that is kept warm would remove some of that, for a second copy of every component's memory. It was not built.
