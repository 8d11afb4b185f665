# A broker's second crash repeated the messages in its saved queue

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** Mosquitto saved while three messages waited, and crashed twice before it saved again. The output had 1, 2, 3, 4, 1, 2, 3, 5.

**Cause.** After a step back the broker gives numbers out again, so the input voided every receipt, also those of the messages that the broker's copy still held.

**Fix.** A message that has come again is in that copy, so its receipt is rewritten to outlast steps back. It ends with the session, and does not match a message that follows on from the last number.

**What lost.** Keeping all receipts would drop new messages that reuse a number and a payload.

**Cost.** One write of state for each repeat.

**Test.** `TestABrokerThatCrashesBackTwiceRepeatsNothing`, which failed before.
