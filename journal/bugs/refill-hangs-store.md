# Rising keys, or a change of leader during a refill, could hang the state store for good

**Found by** an independent tester (a model), on the core.

**How it showed.** A holder was sent a copy of over 20 MB, and the leader changed part of the way through. In about one such refill of five the copy stood still, also after a restart, while `health` passed.
With no fault at all, a `fold` keyed by rising numbers that came slightly out of order stopped a Body of one holder at about 85 MB, in 3 runs of 3.

**Cause.** Writes waited while Pebble's level 0 had over 16 sublevels, on the assumption that a compaction would come. But Pebble begins one by the number of files over a single key.
Both make flushes that each overlap only the one before: 17 sublevels at a depth of 3.

**Fix.** Writes wait only while a compaction runs. A store that is stuck this way goes on when it is next opened.

| Option | Why not |
|---|---|
| Force a compaction | It needs room and time, and a read of such a staircase meets only three files anyway. |

**Cost.** None seen.

**Test.** `TestWritesDoNotWaitForACompactionThatNeverBegins`, which hung before.
