# `remove` hands a Body to a host whose Pebble files would not open again (open)

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** Four bytes go bad in a running standby's `state/MANIFEST-*`. The lone holder is removed and deletes its copy. At its next start the heir sets its store aside, and the Body is lost.

**Cause.** The heir reads back its state and [its log](heir-with-damaged-log.md), but Pebble reads its `MANIFEST` and journal only as it opens.

**What lost.** Reopening the store would cut short the actions of all the host's Bodies.

**Test.** `TestAStoreThatWasProvenOpensAgain`, marked as known.
