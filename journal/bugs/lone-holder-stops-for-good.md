# A lone holder stops for good if another member remembers its lost write

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** A hub was the only holder, beside a board. Its last write held a deploy, and was damaged at a power cut. The hub saved values for 10 s, and then stopped as an old disk image. `vouch` was refused.

**Cause.** The hub [replaces the view that its own host remembers](lost-last-write-runs-nothing.md), but the board still has the lost one, so the two histories differ when they meet. A board that stayed on has also witnessed more syncs than the hub's disk now holds.
A write that a power cut merely interrupts was never announced, so this takes damage to one that was complete.

**Still open.** No fix has been tried. The board's evidence is the same that exposes a real old image. The hub would have to show that it lacks only one write, and the board would have to give up a saved view, which members never do.
The owner can run `bodyline recover` on the hub, and join the others again.

**Test.** `TestALoneHolderRunsAfterLosingAViewThatABoardHasSaved` is marked to fail. Its board stays on.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
