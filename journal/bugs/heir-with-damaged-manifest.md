# `remove` handed a Body to a host whose Pebble files would not open again

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** Four bytes went bad in a running standby's `state/MANIFEST-*`. The lone holder was removed and deleted its copy. At its next start the heir set its store aside, and the Body was lost.

**Cause.** The heir read back its state and [its log](heir-with-damaged-log.md), but Pebble reads its `MANIFEST`, `OPTIONS` and journals only as it opens.

**Fix.** The store keeps in memory the length and checksum of what it has synced to each of them. The heir compares those that are in use, and is refilled first if one differs.

**What lost.** Reopening the store would cut short the actions of all the host's Bodies. Parsing the files could take a write under way for damage.

**Cost.** One more checksum of each write to those files.

**Test.** `TestAProofFindsDamageInWhatPebbleReadsOnlyToOpen`, which failed before, `TestAStoreThatWasProvenOpensAgain` and `TestAProofPassesJournalsThatAreBeingWrittenAndReused`.

The reading then still [went through two caches](proof-reads-caches.md).
