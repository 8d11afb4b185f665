# The second of two timers that a value pushed made its result too young

**Found by** [the test of order](../one-test.md), in seed 11603409 of the story `paused-source` at `0635169c`.

**How it showed.** After a pause, two timers of a `sequence` went just before a value that was ahead of its turn. The second's result counted as 1.4 s younger than it was, so an `expiry` would have let it through that much later.

**Cause.** The first timer had taken that value's place, which is by a later time. The second followed it, and took its own birth from that place.

**Fix.** It goes by the first timer's birth, as it already did behind one that has the place of its return.

**Test.** `TestTimersKeepTheirAgesBeforeAValueThatWentAhead` failed before, and so did the seed. Seed 11705837 of `order` then showed that the first fix missed a place which the block had moved.
