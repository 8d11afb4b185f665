# `vouch` answered before the word was on disk

**Found by** `TestLargeValuesOfEveryFormatOpen`, which failed once on a busy machine.

**How it showed.** A host was killed just after `vouch` had succeeded, and then distrusted its folder again.

**Cause.** The answer did not wait for the write.

**Fix.** It does. An answer that comes together with the member's restart is no longer lost to it.

**Cost.** One sync.

**Test.** `TestAVouchForAMovedFolderIsOnDiskWhenItReturns`, which failed in 3 of 3 runs before.
