# Rare swaps that the test of order still finds

**Found by** [the simulator's test of order](../one-test.md). A seed replays only on its commit, with `bodylab sim --story order --seeds N --trace`. No test is marked, since none of these has been forced.

| Commit | Seeds | What swapped | Cause |
|---|---|---|---|
| `78752a64` | 400018, 405457 | Two `mqtt_out`s' values, one of which also reads a spaced `delay` | In 405457 that output took the delay's value ahead of an earlier one in flight, which then fell behind it. Such a timer waits for nothing, and `check` takes its values to be from the same source. The other seed looks alike. |
| `78752a64` | 401377 | Two paths, as a full Body changed which components it paused | Unknown. |
| `879166b5` | 507316 | Two paths of timers that shared a late value's place, after an absence | Unknown. It may be [a path behind a timer](path-falls-behind-a-timer.md) that the judge did not recognise. |
| `879166b5` | 509883 | Two paths of one value, behind a join that has a loop and says `"pass"`, after an absence | Unknown. The judge may have missed that the join had let others pass. |
