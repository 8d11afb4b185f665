# Large values fall behind at a distance

**Found by** the simulator, and left open at first. **It is fixed in part.**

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

**Left.** A component still stands still while its large step lands. A path that grows longer while it is busy [is now timed again](window-mistimes-its-path.md), and the cost above is halved.

**The tests hid some of it.** Most far stories had no large values. With them, two runs showed [a hang](merge-starved-by-bulk.md). Since its fix, these are late, of 150 seeds each:

| `far-hosts-300` | `far-hosts` | `far-hub` | `far-link` | `far-restart` |
|---|---|---|---|---|
| 3 | 16 | 2 | 0 | 13 |

Before that fix, so were 11 of `far-flapping` and 7 of `harsh-far`. None of 600 of `far-hosts-100` is, so it has its large values back. The others are played both ways.
So are these three, which were surveyed with large values on 60 seeds:

- `far-senders` saves too few values a second in 33. That used to end the run, and is now a miss with a bound of its own. All 33 then kept every other promise. The worst of the first 12 seeds saved 18% of its load.
- `all-hosts-slow` [elects a new leader needlessly](needless-hand-over.md) in one.
- `flapping-disk` used up the simulator's five million events in 4. Its name had given it the 8-byte pieces of the stories of flapping links, with which passing runs take 1.5 to 4.8 million. It now has the usual pieces.
  With the 8-byte ones and a higher limit, all 60 seeds pass and none is late, in at most 6.7 million events.

**Later attempts,** none kept:

| Tried | Late runs | |
|---|---|---|
| A narrowest window whose answers stay late for 2 s is timed again | 5 of 300 of `far-large-values`, as before | Hardly any run changed |
| A far window never holds under 16 pieces | 5 of 300 | |
| Holders fetch a blob before its reservation is saved | 6 of 400 of `far-plans`, as before; 14 of 150 of `far-hosts`, for 16 | It saves one trip of four, and needs a new message |

One seed of `far-large-values` is still behind for 69 s. It has windows of 256 bytes, which no host has, and its components keep moving.

**Test.** `TestAPathThatGrewLongerDuringARestIsFilledAgain`. `TestKnownMisses` and `TestFarStoriesWithLargeValues` show what is left.
