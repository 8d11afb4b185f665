# A recovery doubled an unfinished publish at QoS 2

**Found by** a search for the cause of [one doubled message](../audit.md#results-at-ea16b19a), which an independent tester (a model) saw after an interrupted `recover --yes`.

**How it showed.** A message was saved, but not released, when the Body was lost. After the recovery its client repeated it, and it was published again. That needs no interruption.
The tester's record was not examined, so its message may instead have been one of those that [a subscriber's queue can repeat](../../docs/broker.md#after-a-recovery).

**Cause.** A recovery forgot each client's unreleased messages, so that none could swallow a new one, and told the client that no session was present. A client may repeat what is unfinished all the same.

**Fix.** They now count on the client's first connection to the new Body, and only for a message with the DUP flag and the same identifier, topic and payload. Such a message was first sent before the recovery.

**Cost.** If a backup is old, an equal message that was unfinished under the same identifier both then and at the loss counts as that repeat. It is then lost with the rest that followed the backup.

**What is left.** If that first connection or its leader is lost before the repeat, the message still comes twice. On a later connection, a marked message may be a new one whose first try was lost.
The test below requires that such a message is delivered, so none is marked to fail.

**Test.** `TestARecoveryKnowsTheRepeatOfAnUnfinishedPublish`, which failed before.

**Closed.** What is left is a limit that no system could remove, so [the promises](../../docs/promises.md) state it, and it is no longer listed as a bug.
