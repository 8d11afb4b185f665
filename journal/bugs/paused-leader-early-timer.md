# A short pause of the leader made timers early

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** With one of three holders off, the leader was paused for under a second while values flowed. A `delay` of 2 s ended after 1.86 to 1.97 s, and once a `debounce` of 2 s after 1.45 s.

**Cause.** The records of an entry share the time of the round in which it was opened, and runners allow for 50 ms of that. Both an open entry and a round can outlast a pause, and then take what was sent during it.

**Fix.** The leader reads the clock for each record. If the time that it would get is over 50 ms old, the round takes the present time and the entry is closed.

**What failed.** Closing an old entry by the round's own time. On real hosts the delay still ended after 1.92 s, since that time is as old.

Both attempts reshuffled `narrow-large-state`, and each showed one false refusal. In seed 711, the only one of 1,000, a plan left out a host that had just stopped, which was true.
It took 5.5 s to be saved, and the checker judges a plan by when it is. So that is one of the story's late recoveries, of which there were 98 others, and 97 before.

**Cost.** One reading of the clock for each record, which was not timed.

**Test.** `TestARecordIsNotStampedWithTheTimeBeforeAPause`, which failed before.
