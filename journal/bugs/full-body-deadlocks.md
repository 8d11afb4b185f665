# A full Body stayed full, or drained at a crawl

**Found by** an independent tester (a model), with random programs on real hosts and a limit of 1 MiB.

**How it showed.** The Body went over its limit while a worker was away. With all hosts back, 8 of 57 programs never drained, and their inputs were refused for good.
`status` showed a paused component, and a gate that waited for it. Another program took 30 s to work off 1 MiB.

**Causes.**

1. An output paused all that fed it as soon as it held a sixty-fourth of the limit, whether or not it grew. It was also measured in whole chunks, so the one value of an output with `keep = 1` was enough.
   The paused component was the one that would have emptied the Body. Since [gates wait for paused components](disarmed-alarm-fires.md), the pause also stopped the other branches.
2. The rule that spared an awaited component looked only at the slowest reader of each component's largest stream, and never lifted a pause for an output or a state.
3. Working a backlog off adds little to the log, so a pause ended only at the next check, 200 ms later. Each such round moved a sixty-fourth of the limit.

## The rule

A *pile* is one reader's backlog, counted to the value, or a state that makes the Body grow. An outbox counts as state. All that is upstream of a pile is paused.
So a paused component waits for its piles, and a pile waits for its reader or for a component with earlier values. Where these waits form a circle, the component with the earliest awaited value runs, until no circle is left.

Every remaining pause then leads to a pile that is being worked off, or that lacks a host, a reader or a higher limit. So pauses cannot deadlock.
A component is spared only while none of the piles that it feeds could shrink otherwise, so they grow by no more than order requires.

A state is a pile only for its own share of the growth, and one without timers is not blamed for what a `delay` has taken in.

Timers used to pass the values at any paused component of a full Body, so a `debounce` gave 20 values for 5 bursts as a backlog was worked off. They now wait, unless the pause is *lasting*: it leads to a state, an output or a missing host.
No deadlock follows, since a reader needs no timer to take a backlog, and a state that swells meanwhile makes the pause lasting.

While piles change, the Body is measured again after 6 ms. That doubles up to 200 ms while they do not.

## Options

| Design | Outcome |
|---|---|
| Never pause what something awaits | Argued, not built. A `map` that enlarges its values, and feeds both a gate and an unread output, would run through its whole backlog. `TestAnAwaitedComponentStaysPausedForWhatNobodyTakes` has that program. |
| Only measure outboxes to the value | Argued, not built. One kept photo would still stop the Body. |
| **Break circles of waits, and count outboxes as state** | Kept. Of 40 random programs, 24 failed to drain before, and none after. 500 pass. |
| Blame every swollen state once all together have grown | Built, and replaced. With delays, 19 of 200 programs wedged: the one value in a gate paused the `delay` before it, which was what had grown. None does now. |
| Let timers wait for every pause | Argued, not built. A sleeping display would then keep a heater from being switched off. |
| **Check sooner while piles change** | Kept. By itself it took one real run from 15.7 s to 11.2 s, filling included (one run each). |

**Wrong guesses.** The first report blamed the second cause, but the stuck program that was examined had the first. The slow one was taken for a deadlock, and then for a runner that held an outdated wait. A trace of the cursors showed it moving.

**Cost.** What feeds an unread output is paused a sixteenth of the limit later. Clocks stop when they did. While the Body is overfull, each check reads the first chunk of each large backlog and each outbox. That was not timed.

**Tests.** `TestAnOverfullBodyDrainsInOrder` compares seeded random programs in a full Body and a roomy one. It, `TestAnOverfullBodyDrainsThroughDelays`, `TestTimersKeepTheirPlaceWhileAnOverfullBodyDrains` and `TestAPauseEndsSoonAfterItsBacklogIsWorkedOff` failed before.
