# A leader's stalled disk stopped all large values beside a blind holder

**Found by** the simulator, in a sweep after another change.

**How it showed.** The leader's disk for state and large values stalled, while its log went on. No large value was saved for as long as that lasted, though the other holder at home and the blind one were sound.

**Cause.** Such a leader yields unless the others are a majority. It counted the blind holder among those, which is sent a large value only once the leader's own disk has it.

**Fix.** It no longer counts a blind holder there.

**Test.** `TestALeaderYieldsIfItsStalledDiskKeepsLargeValuesFromTheBlindHolder`, which failed before.
