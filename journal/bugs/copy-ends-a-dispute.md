# A copy of the leader's state ended a dispute

**Found by** an independent reviewer (a model). When every simulated member began to record its key for seals, two seeds of `TestAHolderThatGoesWrongInABodysFirstSecondIsFound` no longer stopped.

**How it showed.** Two holders at home had different contents, beside a blind holder. The follower fell behind while the Body was stopping, and was sent a snapshot. The two then agreed, so the Body went on with the leader's state, though that was the wrong one. The right one was gone.

**Cause.** A follower gets a snapshot whenever that is smaller than the log that it has missed. That was held back for a holder that rejects a record, but not for a [difference of contents](holders-differ-unnoticed.md).
A copy [is no second witness](stand-in-outvotes-sound-holders.md), but that rule needs a third state to oppose it.

**Fix.** From the first difference until the dispute is settled, a leader takes no such shortcut, and keeps the log. To hold back all snapshots would have left no way on for an owner who gives up one holder while the third needs a copy.

**A second way.** The two seeds still failed then. Raft answers an append of an earlier term with index 0, and its own term. A leader that had resigned over the dispute, and been elected again, took that for an acknowledgement. It went back to index 1, and so sent a snapshot to a follower that lacked two entries. Any quick re-election could cost such a copy. The leader now drops that answer.

**Tests.** `TestAHolderThatFallsBehindInADisputeKeepsItsOwnState` fails without the first fix, and passed 30 seeds with it. `TestTheAnswerToAnEarlierTermsAppendCausesNoSnapshot` fails without the second.
