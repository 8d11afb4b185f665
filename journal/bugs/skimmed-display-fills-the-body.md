# A display that had skimmed lost its `keep`, and filled the Body

**Found by** an independent tester (a model). It came with `a627da06`, which let one source [pass another on a shared connection](../shared-connections.md). No release has it.

**How it showed.** One photo waited at a display for its sibling, and then the display lost its host. Its backlog grew past its `keep` until the Body refused 2,300 of 4,000 values.

**Cause.** An expiry numbers the values that it drops, and could not tell which of them had been skimmed, so it left such a connection alone. And the second cursor was saved even if it had only passed over the photo.

**Fix.** The second cursor is saved only when it takes a value. Once `keep` would drop all that lies between the two cursors, the leader counts the skimmed values there, 4 MiB at a time, and the expiry records that count and where it began.
It does not begin sooner, since an expiry also drops what the output holds, and the skimmed values are among that.

**Test.** `TestAnOutputWithoutAHostKeepsNoMoreForHavingSkimmed` failed before, and so did the tester's script.
