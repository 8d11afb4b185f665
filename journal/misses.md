# The targets for speed that are missed

**The three targets on cards are met. Most of the others are not, and no one change would meet any of them.** This page gives the floor, the profile and the failed attempts of each miss, or says where they are.
[Performance](../docs/performance.md) has the figures, and [another entry](figures.md#beside-3b4e5495) has every run.

## A house

| Miss | Floor | Profile | What failed |
|---|---|---|---|
| CPU an event | 106 to 139 µs, with 500 commits a second | [Below](#the-leader) | [Waves that wait for each other](house-shapes.md#the-house) |
| p99 | About 3 ms, which is a quiet home's | [Below](#the-tail) | [Less garbage](collector.md), and [more of it](#what-was-gained) |
| Highest rate | One loop at 16 µs a message. It takes 36. | [Below](#the-leader) | Parsing apart from the loop was weighed, and would save an eighth at most |
| 20 inputs on a wildcard | 25,000 a second, as one input and twenty `map`s hold | [Each copy is logged, converted and joined](house-shapes.md#many-inputs-on-one-message) | Three changes doubled it. Merging the inputs was not tried. |
| Sliding windows | A running sum | [The work grows with the square of the rate](house-shapes.md#the-sliding-window) | Two changes doubled it. A list that is kept was not built. |
| A deploy's pause | 20 ms | [Below](#a-deploy) | [A shortcut in `CarryTo`](deploy-pause.md#the-floor-and-what-is-left) |
| Memory | 52 MiB, for the program's pages and the live heap | [By part](collector.md#why-200-components-still-take-80-mib) | `GOGC=100`, and a copy of the file in memory |
| Syncs a day | 17,280 | One for each event, and a tenth more | Nothing was tried. [The design, and what stands in its way](cards.md#sparing-the-card-not-built) |

### What was gained

The first three are kept. Collections are the leader's, in three alternating runs of 12 s at 1,400 components on a busy machine.

| Change | By itself |
|---|---|
| An answer to a runner has one table of visits, and not one for each component | From 55, 52 and 56 collections to 52, 50 and 52 |
| A payload's record and its `emit` use the round's memory, and numbers are checked without building a set | Then 48, 48 and 54. With 20 wildcards at 7,000 a second, an event went from 191, 197 and 198 µs to 197, 188 and 184, and p99 from 65, 143 and 65 ms to 59, 103 and 40. |
| The collector's pace has finer steps below 100%. A heap of 33 MiB had been allowed 16 of garbage, where one of 32 got 32. | Then 48, 46 and 48 |
| All three | At 1,400 components, p99 fell in five pairs of five, from a median of 39 ms to 34. The house's CPU and highest rate did not move. |
| `GOGC=800`, to see what collections cost | At 1,400 components, p99 was 29, 32, 36, 35 and 16 ms, for 370 MiB. So the collector is not what sets that tail, as we had thought. |
| Go's profile-guided build, from six profiles of houses | None. The house took 254, 256, 262 and 214 µs beside 241, 262, 272 and 242, and the reference a median of 118 beside 112. It had seemed to save 12% while it always ran last, as the VM calmed down. |

The last two need no code: one is a variable, and the other is `go build -pgo`.

### The leader

These are shares of the leader's profile at `2a556465`, with seed 11. They overlap a little. Apart from system calls, no function has 4% by itself.

| Components; events a second | 215; 5,000 | 215; 18,000 | 1,407; 5,000 |
|---|---|---|---|
| The leader's cores | 0.83 | 1.16 | 0.95 |
| The runner | 17% | 52% | 18% |
| Of that: payloads; windows; histories | 3; 3; 2 | 13; 8; 7 | |
| Applying the log | 13% | 4% | 7% |
| The broker | 6% | 9% | 9% |
| System calls | 11% | 5% | 11% |
| The collector's workers | 4% | 3% | 6% |

At 5,000 a second the house makes about 900 commits a second, and an event costs 260 µs. At 18,000 it makes 470, and an event costs 94. So most of the cost at the lower rate is that of a round and a commit.
Fewer of those would make a light switch wait, which is why the attempt at that was reverted.

### The tail

Each second has a burst of 8,000 to 17,000 events a second, and the loop holds about 20,000. A stall of a few ms in a burst is therefore worked off slowly. That the bursts set the p99 is inferred: the lab has no house without them.
A collection takes 8 to 18 ms at 1,400 components, and up to three of four cores meanwhile.

### A deploy

Three deploys of 2,014 components were sampled 2,000 times a second. One of them, on the leader's loop:

| Step | ms |
|---|---|
| The checks and the leader's verdict | 18 |
| The replica's verdict, the handover's plan and the archive | 24 |
| Beginning a checkpoint, which encodes the metadata | 7 |
| The new runner | 10 |
| Its first rounds, beside a collection and the store's flush | 15 |

The largest single parts are the handover's planner, which runs twice (12 ms), `CarryTo`, which runs four times (6 ms), and hashing the program (3 ms).
Without all three the pause would still be about 75 ms. To reach 50, the verdict must be worked out apart from the loop, on a frozen copy of the metadata.

### The third sync on cards

The p99 on cards is three syncs, where the floor is two. By reading, the third is `eraseMark`: after the first frame of a new file of the log, the store erases the old file's end mark, and syncs that before it answers.
The holders write the same entries, so they probably turn their files together. The two syncs could overlap, but one card would do them in turn, so the gain would be mostly the lab's. It was left.

Twelve runs with cores of their own had a p99 of 79 to 100 ms. Sixteen on a machine with a load average near 80 had 81 to 106, and then **137 and 172**. The 680 ms of [an earlier run](house.md#every-run) did not recur, and is still unexplained.

## Devices and one Body

| Miss | Floor | Profile | What failed |
|---|---|---|---|
| A device's latency and CPU | [Two hops and a sync; 300 to 550 µs](device-path.md) | [By rate](wave-gathering.md#the-problem) | [Here](commit-cost.md#what-failed) and [here](wave-gathering.md#what-failed) |
| Their highest rate | 200 messages in flight, for one commit's time each | The same, under overload | The same |
| A killed leader | 5 ms | [Step by step](recovery-steps.md#how-we-looked) | [Not kept](recovery-steps.md#not-kept) |
| A silent host | One beat, the longest hiccup and a kill's 5 ms | [Every wait](failure-detection.md#every-wait-added-up) | [Wrong guesses](failure-detection.md#wrong-guesses) |
| Two cores | 1.7 ms and 65 µs, by a prototype | [The tail](rounds.md#the-tail), and [the rest](rounds.md#what-is-left) | [Here](rounds.md#what-failed) |
| 60 Bodies, and the peak | 4 µs and 2.5 million a second, by that prototype | [Of a wave](waves.md#what-is-left), and [of an input](input-cost.md#what-is-left) | [Here](waves.md#what-was-tried-and-left-out) and [here](input-cost.md#what-lost) |
