# A deploy widened a large state past the limits, and did not ask

**Found by** an independent tester (a model), on limits.

**How it showed.** A fold held 100,000 records of eight fields. A deploy added two optional fields and asked nothing. At the next value the state went to `errors`, and the fold started afresh. A gate and a delay lost their values in the same way.

**Cause.** State is converted when it is next read, and may then have at most a million items. The deploy checked the growth of waiting values, but not that of state.

**Fix.** From version 5, a deploy carries each widened state's new type. The leader bounds the items and bytes that the largest state can grow to, from each layout that it may be stored in, and asks for confirmation if that passes a limit.
It does not convert the state to find out, since a large one is a blob, which the loop cannot read.

**Cost.** The bound takes each text or number for one byte. So a deploy that adds a field can ask needlessly about a state of some hundreds of KiB. It says "perhaps", and confirming discards nothing that fits.
Only the first 4,096 keys, or 1 MiB, are measured, and any other that is no blob is taken for up to 512 KiB. The first form of the fix passed over those, and so missed a large state behind many small ones.

**Test.** `TestADeployAsksBeforeItWidensStatePastTheLimit` failed before, for all three kinds. `TestADeployAsksAboutAWideningStateBehindManyOthers` failed with that first form.
