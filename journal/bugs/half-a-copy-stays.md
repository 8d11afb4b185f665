# Half a copy of the state stayed on the disk for good

**Found by** a reviewer (a model), by reading.

**How it showed.** In a test of the replica alone: one that caught up from the log after all kept what it had fetched, until another copy or a start on a full disk.

**Cause.** What has arrived is kept so that a broken copy can carry on, and nothing decided that none would.

**Fix.** The first checkpoint after the log has grown past the last page deletes it.

**Cost.** One look at the spare area in each run.

**Test.** `TestHalfACopyGoesOnlyOnceTheLogHasGoneOnWithoutIt`, which failed before.
