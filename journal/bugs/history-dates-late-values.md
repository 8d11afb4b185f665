# A history kept values that had waited under a later time

**Found by** two independent testers (models), on histories and with a record of requests.

**How it showed.** One of two meters passed a block whose host was away. Its six readings were all kept under the time of the other meter's last one. Behind a `merge`, a value that was saved just before all hosts were killed was once kept 8 s late.

**Cause.** The history took `now`, which never goes back for one component. A value from another source that went ahead had moved it on, in the history or in any block before it. The 8 s were not traced, but a merge and a restart give the same error in the test.

**Fix.** The runner gives a history the time from which the value's age counts, which its origin already carries. So nothing new is stored. A run is sorted when it is sealed, or two interleaved sources would make a block of each value.

| Option | Why not |
|---|---|
| The origin's `Time` | It is moved on where paths part and meet again, to keep their order. |
| The age alone | An effect's answer is as old as its question, for `expiry`. A reading from a slow command would be dated too early, so an input that hears answers takes the later of the two. |

The first fix (`7e1d8222`) kept the 0.6 s by which a restart of all hosts moves waiting values. In a recorded run, five senders' next values were then kept before those, which the floor of `now` had hidden.
That margin is now taken out again, as `TestTheMarginOfAnOutageIsNoPartOfAValuesTime` checks.

**A second fix.** A value was still dated late if it was overtaken before paths that meet again, and an effect's answers could reach the same input of the history. Its moved `Time` then looked like an answer's.
An origin now says how far it was moved (`Deferred`). That costs 8 bytes in memory, and a few in the log for a value that was overtaken. It needs a program that was deployed at version 5.

**Test.** `TestAHistoryKeepsAValueThatWaitedUnderItsOwnTime` failed before in all six cases. `TestAHistoryDatesAnAnswerByWhenItCame` and `TestAHistoryDatesWhatADelayHeldByItsEnd` guard what was right.
`TestAHistoryKeepsALateValuesTimeWhereAnswersAndPathsMeet` failed before the second fix.
