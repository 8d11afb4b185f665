# A `window` that comes to slide drops what it gathered before the upgrade (open)

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A window gathered 1 to 7 on `e2db8f3`. After the upgrade, a deploy added `sliding = true`, and they were never emitted.

**Cause.** The [mark of a queue that is yet to be emitted](window-edit-drops-gathered.md) is set only when this version adds a value to it.

**What lost.** Taking an unmarked queue for gathered. Earlier versions stored both sorts alike, so each sliding window would repeat its values after the upgrade.
The deploy could mark the queues by a migration, which was not tried.

**To avoid it,** let the window close once after the upgrade, and then make it slide.

**Test.** `TestAWindowThatComesToSlideEmitsWhatItGatheredBeforeTheUpgrade`, which is marked to fail.
