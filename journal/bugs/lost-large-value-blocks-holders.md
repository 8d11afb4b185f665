# A large value that no holder had was no trouble, and kept the Body from getting holders

**Found by** reading, and at the same time by an independent tester (a model), on the operator's tools.

**How it showed.** Ten bytes rotted in a large value of a Body with one holder. Its reader stood still, and `health` passed. Two members then joined, and the change of holders never began, or never ended.
`status` said only "Fetching", and to wait.

**Cause.** The code that notices such a value had been written, but nothing called it. A new holder had to have every value in use, whether or not the old ones did.

**Fix.** After 10 s without a source, a member tells the leader how many values it is missing. The leader lists its own as the trouble `missing`.
A change that only adds holders ends without them. One that deletes a holder's copy does not begin.

**What failed.** At first the 10 s had to be unbroken. The tester's script waited longer than ours, and after 30 s the trouble went again: the damaged file's sound pieces were let go from memory,
which made the file look worth reading, at once and without end, on a whole core. Such a file now rests for 10 s, and a short break does not reset the count.

The first rule also let a holder go if all the outgoing ones were missing the same values. A second tester made a sound file unreadable for 0.3 s, and `remove` then deleted the only copy.

**Not done.** Giving the value up by itself. A standby or a removed host may still have it, so that stays the owner's decision, through `recover`, which reports the gap.

**Cost.** While a value is missing, no running holder can be removed. [One that is away can](missing-value-keeps-dead-holder.md).

**Test.** `TestALargeValueThatNobodyHasIsATroubleAndHoldsUpNoNewHolder`. It failed with the trouble alone, and the three hosts showed both faults before. `TestAFileThatNobodyCanMendIsNotReadWithoutEnd` and `TestAHolderWhoseLargeValueIsMissingStaysUntilItCanBeRead` failed before.
