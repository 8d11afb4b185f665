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

**Cost.** Each message is read twice. The leader keeps about 131,000 topics in memory for all inputs, and at least 1,024 for each.
Other messages for the program wait meanwhile, as they always have during a replay.

**Tests.** `TestRetainedMessagesUnderAWildcardEnterInTheirOrder` and `TestManyRetainedMessagesOfSeveralFiltersEnterOnceAndInOrder` failed before.

## A later filter, and very many messages

An independent tester (a model), on recent fixes, found two faults in that fix, commit 808cfa31.

**A later filter went first.** An edit added a filter while an input of a held Body still waited for its first retained messages. One look served both filters, so the new one's message passed its publisher's earlier ones, and was dated by the first deploy.
A look now serves only the filters of one deploy. `TestALaterFiltersRetainedMessagePassesNoneThatWaits` failed before.

**Every input stood still.** An input whose topics did not fit in memory looked through all of them again for each part, which could be as small as 1,024. With 20 new inputs and 50,000 topics, an unrelated lamp waited for 41 s, against 1.8 s before that commit.
This part was undone, and the lamp now waits for 3.0 s. No test in the project times that.

## More than fits in memory

An input whose topics did not fit so got its messages in the order of their topics again.

**Fix.** It keeps the oldest that fit, and looks again for the rest. That is the design which was undone above, but an input now has what the others leave of 131,072 topics, or an equal share, where it had as few as 1,024. The fallback to the order of topics is deleted.

Refusing a deploy whose new filters match more was the other option. It would have had to count them on the leader's loop, for rollbacks too, and such an input could never have been deployed.

**Cost.** The time grows with the square of what does not fit, and other messages for the program wait meanwhile.
In one run each on three busy cores, an unrelated lamp waited 14 s in place of 2.1 behind 20 new inputs with 50,000 topics, and 9.0 s in place of 1.5 behind one with 500,000. The host took no more memory.

**Test.** `TestMoreRetainedMessagesThanTheLeaderSortsEnterOnceAndInOrder` failed before.

## Only inputs that meet wait for each other

That lamp's wait was worse than in the release.

**Wrong guess.** The repeated looks seemed to be the cost. In a profile they were half of the broker's time with 20 inputs, and a third with one. Reading each message by its topic, in the order of saving, took about 4 s in both. So no better sort would have brought the lamp back to 2 s.

**Fix.** Only a component that has values from two inputs can tell in which order they entered. Inputs now line up only with those whose values can meet theirs, and such groups take turns. A timer waits only for the queues in front of its own component, as it already did in a held Body.

| From the deploy until | 3b4e5495 | Before | Now |
|---|---|---|---|
| The lamp has its message, behind 20 inputs with 50,000 topics | 3.8 to 4.9 s | 13.9, 15.5 s | 0.08 to 0.09 s |
| The same, behind one with 500,000 | 1.6 to 2.1 s | 7.2, 7.5 s | 0.04 to 0.14 s |
| Each replay has ended | As the lamp | 13.9 s; 7.5 s | 12.9 s; 7.7 s |

That is one host on four cores of a busy machine, with four runs of the release and of this build, and one for the last row.

**What is left.** A replay itself still takes three to four times as long as in the release, which got its order wrong, and a message that can meet it waits for that.

**Test.** `TestALampDoesNotWaitForTheReplayOfAnInputThatItNeverMeets` failed before.

## A new leader went back in time

**Found by** an independent tester (a model). The leader was killed during a replay for two inputs, and a gate behind them judged 8,799 of 20,017 values by the wrong message. 3b4e5495 shows it too.

**Cause.** The messages did enter in order, but the program orders two inputs only by their times. All of a replay arrives with its deploy, and each change of input adds 8 ns to that.
Only the leader's memory had the sum. The next leader began again at the deploy's time, and so dated the rest before what had entered. Any queue whose messages share an arrival was open to the same.

**Fix.** From version 6, each input's progress includes the time of its last message, for as long as it or an input that it meets has a queue.

| Option | Why not |
|---|---|
| Dating the rest by the new leader's clock | It stores nothing, but old messages would pass for new, and timers and other sources would pass them. |
| Storing that time with every message | A message that does not wait would cost a write that it has no use for. |

**Cost.** About ten bytes for each such input in a step, and one more write when the queue ends.

**Test.** `TestANewLeaderDatesTheRestOfAReplayAfterWhatHasEntered` failed before. On three real hosts with 40,000 messages, the leader was killed 50 to 300 ms after the deploy.
Before the fix, each of six runs had 828 to 8,425 wrong values. With it, none of six had any. A kill straight after the deploy showed nothing on that machine, with or without the fix.

### At version 5

That time was a new field, so the bug stayed until the version had risen.

**Fix.** An input is a session, and two fields of every session were of no use to it. One now has that time, and the other the count of its inbox at that moment. `3b4e5495` keeps both and reads neither, so every version stores the same, and the new field is gone.

A leader of `3b4e5495` updates neither, which shows in the count. Each message that is not counted has taken at most one turn, so its successor skips that many, though never past the present.

| Option | Why not, on paper |
|---|---|
| Always skipping a turn for each message that the inputs have ever had | It stores nothing, but after a billion messages every new leader would date a queue up to 8 s late. |
| Changing the arrival of the queue's first item | A page of a queue may be written only once. |
| Reading the last time from the program | A value that has gone on keeps its time only in places, such as the state of a `delay`. |

**Cost.** After a leader of `3b4e5495`, what waits can be dated late, by 8 ms for each million messages that its inputs have had. That leader has kept nothing better.
If it is the successor, it goes back in time as it always did.

**Tests.** `TestANewLeaderDatesTheRestOfAReplayAfterWhatHasEntered` at version 5 and `TestALeaderAfterOneOfTheEarlierReleaseDoesSoToo` failed before. Neither runs the released binary.
