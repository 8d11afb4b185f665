# Two brief read errors set a sound store aside

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** One file failed for 0.2 s twice, 15 s apart, on one of three holders. Its store was set aside, and with another holder off the Body stopped until that returned. This came with [the fix for bad sectors](state-bad-sector.md).

**Cause.** "Has failed for 10 s" was worked out from two failures, with no look in between. And holders that were away counted among those that could refill the store.

**Fix.** From its first failure, the place is read again every second, and one good read ends the spell. Unless the other holders that the host has sessions with, and that the last plan has at work, are a majority, the spell must last ten minutes.

**What failed.** Going by the plan alone. An independent tester (a model) switched a holder off after the errors had begun, and that loss could reach no plan.

| Option | Why not |
|---|---|
| Let the store's own good reads end a spell | It may not read that place between two errors. |
| Never give up while a holder is away | A member that fails at each start never hears that the holder is back, and would be out for good. |

**Cost.** A bad sector is read once a second for as long as the store keeps meeting it. With a holder away or behind a relay, or if it fails before it meets its peers, its member may restart for ten minutes before the store is set aside.

**Test.** `TestBriefReadErrorsDoNotAddUp` and `TestAStoreIsGivenUpForAReadErrorOnlyIfNoBodyNeedsIt`. Each fails without its half of the fix.
