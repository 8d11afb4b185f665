# A `window` that comes to slide dropped what it gathered before the upgrade

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A window gathered 1 to 7 on `e2db8f3`. After the upgrade, a deploy added `sliding = true`, and they were never emitted.

**Cause.** The [mark of a queue that is yet to be emitted](window-edit-drops-gathered.md) is set only when this version adds a value to it.

**What lost.** Taking an unmarked queue for gathered. Earlier versions stored both sorts alike, so each sliding window would repeat its values after the upgrade.
Noting at the raise which windows gather needs the compiler, which the leader does not have.

**Fix.** The first deploy after the upgrade to version 4 still has the old program. It gives each window that gathers a migration that marks its queues, whether or not it edits that window.

**Cost.** State that was saved before that deploy passes through a small expression when it is read. If the same deploy converts the window's state with the owner's own `migrate`, that runs instead.

**Test.** `TestAWindowThatComesToSlideEmitsWhatItGatheredBeforeTheUpgrade`.
