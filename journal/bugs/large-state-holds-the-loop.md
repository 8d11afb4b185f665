# A state of a million items is decoded on the loop

**Open.**

**Found by** the developers (models), who listed it in [the entry on slow values](../slow-values.md).

**How it shows.** The first call for such a key after a plan builds all its items in one turn. On a slow board, or with a stalled disk, that can trip
the watchdog. A custom kind with 16 stuck calls still waits for one to end.

**Cause.** The cache holds state in registers, and fills them as a key arrives. Go cannot stop a goroutine.

**What was tried.** The case that never ended, [a plan with many timers](many-timers-stop-body.md), is fixed, and the simulator now fails a turn that
would trip the watchdog. Keeping large state encoded until an errand needs it was not built.

**Test.** `TestLargeStateIsDecodedOffTheLoop`, marked as expected to fail.
