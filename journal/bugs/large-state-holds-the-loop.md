# A state of a million items was decoded on the loop

**Found by** the developers (models), who listed it in [the entry on slow values](../slow-values.md).

**How it showed.** The first call for such a key after a plan built all its items in one turn, which on a slow board can trip the watchdog.

**Cause.** The cache held state in registers, and filled them as a key arrived. It also counted such a state at its stored bytes, where its items take 24 each.

**Fix.** A state of over 31,250 bytes stays encoded in the cache. A call on the loop decodes up to that many items, and is otherwise made apart, as for a large value.

**Cost.** Such a state is decoded again for each round or errand that uses it, and for each call that only reads it.

**Test.** `TestLargeStateIsDecodedOffTheLoop`, which built 48 MiB on the loop before.
