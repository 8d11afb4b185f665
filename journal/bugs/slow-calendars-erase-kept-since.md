# Slow calendars made a history forget what it had dropped

**Found by** an independent tester (a model), on histories.

**How it showed.** All calendars were three days behind for longer than `keep`, and were then put right. A step whose sum was 301 was given as 1, with no `kept_since`.

**Cause.** A tier has one mark, from which it is complete. When it dropped a block while that mark was over a day ahead, it took the earlier clock for the wrong one, and erased the mark.

**Fix.** The mark is set aside, and the clock's next move decides. If it leaps past the mark, it was slow, and the mark counts again. If the history sees it run through the day before the mark, it is right, and the mark goes.
Keeping the mark for good would have hidden whole steps on the day that a fast clock had once shown.

**Cost.** The tally has four more numbers while a mark is set aside. So the fix needs a program that was deployed at version 5.

**Test.** `TestWhatWasDroppedIsStillKnownOnceASlowClockIsPutRight` failed before. `TestAClockThatWasAheadHidesNothingWhenItsTimeComes` guards the other case.
