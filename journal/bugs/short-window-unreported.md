# A full sliding window emitted short lists, unreported

**Found by** an independent tester (a model), on real hosts.

**How it showed.** 1,300 values of 4 KB went into a sliding window of 2,000. Its lists stopped growing at 1,048, so any sum over them was wrong, and `errors` was empty.
One with only a `for` would do the same at 100,000 values.

**Cause.** A window is emitted as one value, and so holds at most 4 MiB. It made room by dropping the oldest, and told nobody.

**Options,** all argued.

| Option | Why not |
|---|---|
| Raise the limit | A value has at most 16 MiB, so this only moves the fault. |
| Fail the call | That undoes the slide. A window with only a `count` would stay full, and fail every later value. Later lists would also lack the failed values. |
| **Slide, but emit nothing and report it** | Kept |

**Fix.** A sliding window saves the time of the newest value that it had no room for. Until that value would have left by count or by age, each call reports in place of emitting. So every list that it emits is whole.

**What failed.** A window that does not slide was at first made to report too, when it closes early. That filled `errors` for a tester's program which relies on the limit to cut its batches, as the manual allows.
Such a window leaves out no value, so the report was taken out again.

**Cost.** Two more numbers in the state of a window that is full.

**Tests.** `TestASlidingWindowEmitsNoShortList`. `TestAWindowThatADeployHasWidenedStaysWithinTheLimit` expected short lists and no report, and now expects the opposite.

**Windows that an earlier release filled** noted nothing. In a program of such a release, one that has dropped values and has no room for another of its usual size now counts as having spilled.
That can withhold, and report, a list that was whole, if the window is within one value of its limit. `TestAWindowThatAnEarlierReleaseFilledEmitsNoShortList` failed before.

That missed a window whose dropped value was much larger than the rest, and any whose program was deployed again before its next value. A window without `for` drops values only by count or for room.
So one that has dropped some, is under its count and is a quarter full now counts as having spilled too. If its count was only raised, that withholds its lists, with a report, until it has reached the new one.
A deploy at version 5 marks all such windows in their state, as it does those that gather. `TestAWindowThatAnEarlierReleaseFilledUnevenlyEmitsNoShortList` failed before, and both tests now also deploy.

**Still open, above all for a window with `for`.** No design can always tell there. Take two runs of the earlier release, with `for = "1h"` and the same three values, the first of them large.
In one, the first came two hours before the others, and left by age. In the other, it came a minute before, and left for want of room. Nothing of a dropped value is kept, so both windows store the same counts and the same two values with the same times.
The next list is whole in the first run and must be emitted, and short in the second. To withhold it in both would stop every healthy window for its whole length.

The upgrade therefore reports, in `errors`, each window that has dropped values and is at least a quarter full. That also covers a deploy at version 4, which cannot mark anything.
`TestATimedWindowThatAnEarlierReleaseFilledUnevenlyEmitsNoShortList` is marked to fail.

**Closed.** What is left comes only from data that an earlier release wrote, so [the changelog](../../CHANGELOG.md#upgrading-to-version-6) has the step, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
