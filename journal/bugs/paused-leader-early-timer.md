# A short pause of the leader makes timers early (open)

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** With one of three holders off, the leader was paused for under a second while values flowed. A `delay` of 2 s ended after 1.86 to 1.97 s, and once a `debounce` of 2 s after 1.45 s.

**Cause.** The records of an entry share the time at which it was opened, and runners allow for 50 ms of that. An entry that is open during a pause takes later records too.

**What failed.** Closing an entry that is older than that mended the test below, but on real hosts the delay still ended after 1.92 s. So there is a second cause, perhaps the time that a long round keeps.
It also changed the simulator's timing so that seed 18 of `narrow-large-state` had a false refusal, which was not traced. It was taken out.

**Test.** `TestAnEntryThatOutlastedAPauseTakesNoMoreRecords`, marked as a known bug.
