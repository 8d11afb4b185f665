# Two paths of one source changed places if only one passed a join

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** One path of a door joined a second door, a longer path did not, and both reached one panel. After an outage of the first door's host, the longer path came first, as it did in `776ca872`.
If the longer path was a gate that read both doors itself, no fault was needed: 81 to 137 of 2,000 values swapped. That form came with [the order at gates](stuck-value-overtaken-before-a-gate.md).

Three earlier fixes had each mended one shape, so this one began with a test. It draws programs of two to four sources whose blocks read any earlier ones, and compares each source's order at each output with `bodyline test`.

| Run | Wrong of 500, before | Wrong of 2,000, after |
|---|---|---|
| Under load, with no fault | 53 | 0 |
| Through plans | 56 | 0 |
| While hosts are away | 173 | 0 |
| While components are paused | 182 | 0 |
| All of those | 158 | 0 |

**Cause.** A join that takes a newer value first [moves the older one's origin behind it](two-sources-swap-on-and-off.md). That is right only if every path to a later meeting passes that join. On any other path the value keeps its origin, and wins.

**Fix.** A join is *bypassed* if a path of one of its sources goes round it and meets one that comes out of it (`shape.Bypasses`). Such a join asks the leader before it takes a value, as a gate does, so nothing is overtaken while all runs. While something is stuck, there are two kinds.

- At a *strict* join all sources wait. That is so if the paths of two different sources meet further on, or if a component with timers lies on the way to the meeting.
- At an *open* join, a source whose own paths meet nowhere further on may pass. Its values are marked, the overtaken ones keep their origins, and a meeting takes marked values before those that it has to sort. Among other sources they keep their age.

In `db68b482` a strict join without state got [a twin](stuck-value-overtaken-before-a-gate.md#a-join-with-other-readers) for the readers that do not lead to the meeting, so a siren went on. That was undone, since it added components to programs without a gate, and the fleet benchmark never formed. The siren waits again.
The kinds are worked out from the compiled program, twins included, so a twin in the wrong place can now cost a wait, but no wrong order.

| Other design | Why not (argued, not built) |
|---|---|
| Make every bypassed join strict | Smoke would wait for a photo, which [an earlier fix](other-sources-wait-at-a-meeting.md) had ended. |
| Put the source in each origin, and sort each source by itself | Two joins can order two sources differently. Each connection's first value then waits for one behind the other's, for good. |
| Give the value that passes the stuck one's time | The leader would have to tell that time, and all that reads an origin's time would have to know. |

**What failed.** At first a call was marked if the join was still overtaking as the call ended. In 3 of 10,000 runs a pause ended while a call ran apart from the loop. The mark now goes by the moment of the choice.

**Cost.** A bypassed join takes a question to the leader for each batch, and a slow source holds up the others there. At a strict join they wait for an absent host, where they used to go on and risk a swap.
The mark needs a program that was deployed at version 5. In an older one, paths can still swap if a value that has passed is short of the meeting when the stuck one resumes.

The test allows one difference. If two results of one value both pass a join of several sources, and part again behind it, they can keep that join's order where `bodyline test` would put the shorter path first.

**Tests.** `TestEachSourceKeepsItsOrderInAProgramOfAnyShape`, which [one test](../one-test.md) has since replaced, and `TestAPathThroughAJoinStaysAheadOfALongerOneAroundIt` failed before. `runner/bypass_test.go` guards the marked values.

## A swap under load

An independent tester (a model) then saw two busy sources swap with no fault, now and then. With the join on another host than the leader, 6 of 10 runs showed it, each with 8 to 36 of 12,000 values out of place.

**Cause.** The leader told the join that all had entered up to the present, while its log entry was still open. A value that then joined that entry got the entry's earlier time, and could sort before one that the join had already taken.
The runner's tests missed it, since their leader keeps no entry open.

**Fix.** In a program with a bypassed join, the first value after such an answer starts a new entry. None of 16 runs then swapped any.
Closing the entry with each answer would give every step a second commit, even with one sender. That was only argued.

**Cost.** Under load such a program can make one more commit for each question. That has not been timed.

**Test.** `TestNothingEntersAtATimeThatABypassedJoinWasToldIsOver` failed before.

## The wait is undone

**A strict join no longer waits for a source that is stuck.** That part of `1e056f22` failed the fleet's fault run, with seed 1424099708. Two of 60 Bodies had no outputs for 10.8 s, from the loss of one host until its return.
The same wait could hold a siren for as long as a laptop slept, which is worse than the old bug.

A strict join still sorts its sources while all components run, and an open one keeps the order through outages. So the swap remains at a strict join while values are stuck.
An independent tester (a model) also saw it where the join itself has the timer, as a `rate_limit` does.

## No design keeps every promise here

Let doors A and B both feed two folds, each with a siren, and let a panel read both folds. Only A's way to the first fold is stuck. A sends 1 and 2, and then B sends 3 and 4.
The sirens must not wait, so the first fold emits 3, 4 and later 1, 2, while the second emits 1, 2, 3, 4.

At the panel, B's order puts the second fold's 3 before the first's 4. A's order puts the first's 1 before the second's 2. With each connection's own order, that is a circle: second's 3, first's 4, first's 1, second's 2, second's 3.
So a siren waits, or a fold's results change places and an old total has the last word, or one source's paths swap. Bodyline does the last.
This covers only joins with state and readers of their own. Where the joins have no state, or the stuck value is in front of all its forks, a right order exists, and the swap is an open bug.

## Three more attempts

The table counts the programs, of 500, in which a source's order changed.

| Design | Hosts away | Pauses | Both |
|---|---|---|---|
| Today's | 125 | 116 | 111 |
| A strict join leaves the origins of overtaken values as they are | 113 | 127 | 107 |
| It also marks every value that may have overtaken, as an open join does (`b3d27ecb`) | 200 | 202 | 200 |
| It waits only while all its readers would hold its values anyway (`a2cd1c58`) | 100 | 62 | 83 |

We had taken the marks for the whole fix. But a marked value goes before its own siblings on the other paths, so it swaps the source that passes, where before only the stuck one swapped.
The last design adds no wait that anyone can see, but it does nothing for a value that is stuck in front of its forks. So it makes no shape of program safe, and it was taken out too.

## What the tests guard meanwhile

The undoing had marked three whole modes of the random test, which then guarded nothing, not even against a lost value. Its marked case of the siren expected an order that only the undone wait could give, so no fix could have passed it.

All modes now run unmarked. In an outage they excuse only the order between different paths of a source that passes a strict join, at outputs behind a later meeting. That is 194 of the 541 pairs of a source and an output in 100 programs.
None of 2,000 programs fails in any of the three modes. With the marks of open joins switched off, 2, 7 and 3 of 100 do.
`TestASirenDoesNotWaitWithAStrictJoin` passes, and `TestPathsKeepTheirOrderThoughAStrictJoinLetsAnotherSourcePass` is marked to fail.

## Closed

From version 6, [a check refuses such a join unless it says whether it waits](../join-choice.md). The marked test became `TestPathsKeepTheirOrderAtJoinsThatWait`, and the random test excuses only a join that is told to let others pass.
