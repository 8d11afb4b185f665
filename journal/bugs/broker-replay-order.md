# A retained "open" passed the retained "disarmed" before it

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A deploy sounded the siren for a door that was opened after the alarm had been disarmed. It did not if the two inputs' names sorted the other way.

**Cause.** New inputs got their retained messages one input after another.

**Fix.** A filter that names one topic takes its turn by when that topic's retained message was saved.

**Cost.** One more read for each new filter.

**Test.** `TestRetainedMessagesEnterNewInputsInTheirOrder`, which failed before.

**Still open.** The messages under a wildcard come in the order of their topics, and an input's filters in the order in which they are listed. Retained messages are stored by topic, so a fix needs an index by time that a replay can resume after an election. That has not been tried.
`TestRetainedMessagesUnderAWildcardEnterInTheirOrder` is marked to fail.
