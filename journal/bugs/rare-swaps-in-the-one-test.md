# Rare swaps that the test of order found

**Found by** [the simulator's test of order](../one-test.md). A seed replays only on its commit, with `bodylab sim --story order --seeds N --trace`.
Each cause was read from such a trace, and has a test in `runner/ahead_test.go` that failed before. The seeds pass with the fixes, which shows little, since those change each run.

| Commit | Seed | Cause | Fix |
|---|---|---|---|
| `78752a64` | 405457 | A spaced `delay`'s timer waited for nothing. A join took its value ahead of an earlier one that was in flight, which then fell behind it on that path. | From language 6, such a timer waits as others do if its values' paths meet, or are compared. |
| `78752a64` | 400018 | It also passed an earlier timer in front of it. The broker takes all on an output's own way to be in order. | The same. |
| `78752a64` | 401377 | A paused component went on before its host heard of the pause. A join was still parked for it, but the leader saw nothing stuck, and so left the join's values out of the bound for a meeting on the same host. | Behind any stopped component, the bound covers the values on the asker's own host too. |
| `879166b5` | 507316 | [A path fell behind a timer](path-falls-behind-a-timer.md), and the judge did not recognise that. | See there. |
| `879166b5` | 509883 | A join had taken part of a turn when a loop's `delay` returned with an older value. That went behind the turn, and pushed the rest of the turn behind it. An `interval` did the same, also at a join that said `"wait"`. | From language 6, a strict join finishes its turn before it takes such a value. |

For the last, we considered having the join wait for the clock. An absent `interval` would then have stopped every gate that a path goes round.
The judge now judges the rest of a turn at such a join by what was stopped as the turn began, as rule 1 requires.

**Cost.** A spaced `delay` whose paths meet asks the leader about each timer, and waits for what is stuck in front of it. That has not been timed.

## After those fixes

The seeds 800001 to 810000 at `183578d3` had 7 failures. An independent reviewer (a model) played 910001 to 916000 at `1988dd8a`, and had 11. We traced the seven below. Ten others passed once those were mended, and 911895 once a value that went ahead [got its own place again](path-falls-behind-a-timer.md).

| Seeds | Cause |
|---|---|
| 805205 | [A timer between two outages](timer-between-two-outages.md), which is partly fixed. |
| 911968 | A timer did not wait for a paused `interval`. [That is open](path-falls-behind-a-timer.md#still-open). |
| 805133 | The judge missed that a timer shared the place of a value that was ahead. |
| 806324 | The judge held a timer that a value had only pushed ahead to the order of those that went ahead by themselves. |
| 804434 | The judge compared two times in the broker by a clock that lacked a later step back. |
| 803415, 913083 | A join that says `"pass"` had let others pass the value, which the judge did not follow as far as the broker. |

## Still open

| Seed | The judge says | What is known |
|---|---|---|
| 1000886 | A spaced `delay`'s value was born 18 ms later than in a case | The timer shared the place of a stuck value, and the judge seems to take that place for its end. |
| 1200343 | A `"pass"` join took its values out of order | Not traced. |
| 1201495 | Two paths of one timer changed places | Not traced. |

The last two are the failures among 3,500 new seeds, on the order code of `a80018b5`. That build lacked `fa260be3`, which gives seeds a new meaning.
Both seeds pass before the fixes of this page, so they may be regressions, though any change of the code also changes a seed's run.
