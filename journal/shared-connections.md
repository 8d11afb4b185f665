# A second cursor for sources that share a connection

## The problem

Photos take two paths to a meeting, and smoke joins one of them. While the other path has no host, a photo must wait at the meeting for its sibling, and [the smoke waited behind it](bugs/other-sources-wait-at-a-meeting.md).
The fleet's fault runs passed only with a flag that left such outputs out.

Bodies at full rate run `reference`, where no paths meet. Half of the others run `mixed`. We took 6,000 of those, with 200 components, and removed the last display or the last sensor. The table counts the 12,000 cases by their routes alone, and knows nothing of `"pass"`.

| Design | Cases with an output that can wait behind another source |
|---|---|
| As it was | 4,872 |
| Pass wherever the two share no state | 3,600 |
| Hold the photo back before the join, unless anything else reads that stretch | 2,864 |
| Both | 2,314 |

So no design ends most of these waits, and we had assumed that one would.

## With shared state or a second reader, the wait is needed

Let a fold F take the photo p and then the smoke s, and let a meeting M read F and the stuck path, on which p's sibling q belongs before p.

1. M takes q before F's result for p, since one source keeps its order where its paths meet.
2. M takes that before F's result for s, which includes p. Otherwise an old total would have the last word.

So s waits for q. The only way out is that F does not take p until q is through. If anything else reads F, such as a chime, then p would wait there for a host that the chime does not depend on, which rule 5 forbids. That is the last row of the table, and no design can mend it.

The same holds for an F without state that has a second reader. That one must get p and then s without waiting for q, and all readers of F see one order. We had first let M differ, [which gave a wrong answer](bugs/readers-of-a-merge-disagree.md).

If nothing else reads F, holding p back is possible, and was not built. A loss is noticed only after p may have passed, so every photo would have to wait for its sibling at all times, which costs a hop and a question to the leader. With a shared join on both paths, the two would go in lockstep, one value a round trip.
The manual says that the smoke waits, and an author who would rather give up the photo's order writes `if_stuck = "pass"`.

## The options without state

| Option | Result |
|---|---|
| Repeat the stretch for each source, as twins do | Argued. Each value is worked on twice or more in calm times too, and a deploy that adds a path must split a stream with values waiting. Twins have three entries of lost and misordered values for that. |
| Hold the photo back | Argued, as above. It leaves every stretch that has a second reader. |
| Have the lab's programs say `"pass"` at every join that a path goes round | Tried, for a few minutes and without a commit. It changes a fault test's workload, and helps no program that does not say so. |
| Use the mark of [a value that passes](bugs/join-and-bypass-swap.md) | Argued. Smoke that entered before the loss was noticed has none, and later smoke must not overtake that. |
| **Always mark the smoke, and give the connection a second cursor while its first value waits** | Kept. The program's graph is unchanged, and in calm times it only sets a bit. |

## How it works

- An open join without state marks the values of inputs whose paths meet nowhere further on. They are *untied*. Any component with state or with several readers takes the mark off. The mark is a bit of the origin's depth, so origins do not grow in memory.
- When a meeting parks an inlet, it starts a *skimmer*: a second inlet with its own feed from the leader. That takes the untied values and passes over the rest. Its step says how far it has got, and the log keeps that beside the cursor.
- When the first inlet goes on, it passes over the untied values up to there. Both go by the saved origins, so each value is taken once, through any plans and deploys. A plan does not forward such a backlog, and [an expiry counts its gaps](bugs/skimmed-display-fills-the-body.md).
- A wait for a value that an ordinary join may yet overtake can end without a new plan. The leader says so, and the meeting then asks again, at most ten times a second, while something is parked.

## What it costs

- A meeting can take two sources in another order than a tap on the same stretch sees.
- Until the stuck path returns, skimmed values still count as waiting, and stay on disk.
- A marked run of values has four more bytes in the log.
- `BenchmarkInput` with 60 Bodies, in ns of CPU an input, three times each in turn on two cores of a busy machine. The differences are within the noise.

| Program | Before | After |
|---|---|---|
| `reference` | 729, 699, 767 | 759, 777, 734 |
| `mixed` | 8,993, 9,101, 8,700 | 8,814, 9,079, 8,642 |
| `fan-in` | 1,543, 1,517, 1,516 | 1,268, 1,617, 1,718 |

## Wrong guesses

- We took the bit to be harmless in comparisons, since an untied value has no sibling. But it can change a variable, and so share its turn with another source's value. One of 4,000 seeds of the order test showed two paths swapped, with no fault. Comparisons now leave the bit out.
- At first `"pass"` freed a connection if any source on it had a host. That could be the stuck source itself, which then passed its own values for nobody's sake. One of 1,000 seeds showed it.
- It also freed a join that needs no choice from a value that is stuck in its source. Two older tests forbid the swap that follows, so that wait stays, as [an open bug](bugs/other-sources-wait-at-a-meeting.md#what-is-open).

## What the checkers allow

| Checker | Change |
|---|---|
| The record check | It excuses an output whose every route is stuck or behind another source's values, if both have passed one fold or one block with several readers, and no `"pass"` join. It counts those, and how many were late. |
| The judge of order | A value may be taken from behind others only while something in front is stopped, and only if they share no source, no state and no second reader. A source of a `"pass"` join may change places at a meeting, if another source that runs shares the connection. |

The order test's programs seldom have this shape: 15 values were skimmed in 1,000 seeds. The story `shared-connection` draws it every time.
Both checkers were at first eased further than that, and two seeds were left failing. [They have been mended](stricter-checks.md).

## Runs of new seeds

| Story | Seeds | Code | Failed |
|---|---|---|---|
| `order` | 9300001 to 9304000 | Before the bit left comparisons | 2: that mistake, and one of the judge's |
| `order` | 9500001 to 9504000 | With that fixed | 0 |
| `order` | 9900001 to 9902000 | `7e2a300c` | 0 |
| `shared-connection` | 9600001 to 9603000 | Before the judge's rule on `"pass"` was narrowed | 2, both by that rule |
| `shared-connection` | 9910001 to 9912000 | `7e2a300c` | 1, the judge's mistake |
| Each seed's own | 2,000 from 9800001 and 9801001 | `7e2a300c` | 0 |

One fleet of 60 Bodies went through a storm and churn with the seed 88231, on two busy cores. Before, two recoveries were late only behind another source. Afterwards none was late, and 13 outputs were excused.
