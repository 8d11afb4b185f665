# A retained "open" passed the retained "disarmed" before it

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A deploy sounded the siren for a door that was opened after the alarm had been disarmed. It did not if the two inputs' names sorted the other way.

**Cause.** New inputs got their retained messages one input after another.

**Fix.** A filter that names one topic takes its turn by when that topic's retained message was saved.

**Cost.** One more read for each new filter.

**Test.** `TestRetainedMessagesEnterNewInputsInTheirOrder`, which failed before.

## Wildcards and several filters

The messages under a wildcard still came in the order of their topics, and an input's filters in the order in which they were listed.

**Fix.** From version 5, an input first looks through all that its new filters match, and the inputs then take the oldest message in turn. Each filter stores the number of the last message that it has had,
so a new leader or an edit only has the input look again. An index by time was not built, since every retained message would have cost two more writes.

**Cost.** Each message is read twice. The leader keeps about 131,000 topics in memory for all inputs, and at least 1,024 for each, and an input with more looks again for each such part.
Other messages for the program wait meanwhile, as they always have during a replay.

**Tests.** `TestRetainedMessagesUnderAWildcardEnterInTheirOrder` and `TestManyRetainedMessagesOfSeveralFiltersEnterOnceAndInOrder` failed before.
