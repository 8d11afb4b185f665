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

## Still open

An independent reviewer (a model) then played the new seeds 910001 to 916000 at `1988dd8a`, which has all those fixes. Eleven failed. None has been traced, so some may be the judge's mistakes.
Earlier runs counted about 50 swaps in 10,000 as a path behind a timer, which may have hidden these.

| The judge says | Seeds |
|---|---|
| Paths from one source changed places | 911968, 912603, 913083, 915429 |
| Paths changed the order that a component in front had chosen | 911145, 911818, 912546, 913040 |
| A timer went before a value that was saved before it was due | 911518, 913664 |
| A call saw another time than in a case | 911895 |
