# Large values fall behind at a distance

**Found by** the simulator, and left open in the last round. **It is fixed in part.**

**How it showed.** At round trips of 300 ms, outputs fell up to 20 s behind.

**Cause,** of most runs. A window for pieces judged each answer by the quickest that it had ever seen. Once the path had grown longer, every answer was late, and two pieces travelled in each round trip for as long as the session lasted.

**Fix.** A path that has been idle is timed afresh, up to 550 ms. Doing so while answers are late lost on paper: windows that share a full link would raise each other's measure.

| Failed runs | `far-large-values`, of 300 | `far-plans`, of 400 |
|---|---|---|
| Before | 16 | 18 |
| A wider turn for a component after each landing (not kept) | 16 | 18 |
| Far windows widen four times as fast (not kept) | 17 | 17 |
| Timing afresh | 5 | 9 |

**Cost.** The first answer after a rest may include another's queue, and the window then allows a longer one until it sees a quicker answer.

**Left.** A component still stands still while its large step lands, and a path that grows longer while it is busy is not timed again.

**Test.** `TestAPathThatGrewLongerDuringARestIsFilledAgain`. `TestKnownMisses` shows what is left.

In one seed of 300 an output was behind for 71 s. The simulator [sees such a run out](late-recoveries.md), so a deadlock cannot pass for it.
