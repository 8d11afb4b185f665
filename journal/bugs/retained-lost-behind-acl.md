# A retained message that an ACL had hidden never counted

**Found by** an independent tester (a model), on [the fix for stale retained messages](stale-retained.md), which brought it.

**How it showed.** The ACL denied reading for a second, in which "open" was published and retained. The input stayed at "closed", even after a restart, which used to bring "open".

**Cause.** A replayed message with QoS 1 was taken for one that the session had already brought. But [an ACL's drops leave no trace](mqtt-unseen-losses.md).

**First fix.** It is old only if its payload is among those heard on the topic from its last replay on. They are kept in a Bloom filter of 64 bits.

**What that left.** The hidden payload may have been heard in that time, as a door's often has, or the filter may be full, after some dozens of different ones. A, then an unretained B, then a replay of A
gives the same bytes as A, a retained B, a hidden A and its replay. So one of the two is judged wrongly.

**What lost.** Undoing the earlier fix. Its bug needs no fault: any move or restart puts a stale value in place of a newer one, and acts on it. This one needs a mistake in the ACL, which loses messages
anyway, and was mended only if the input happened to connect again. `retained = "always"` takes every replay.

**Cost.** One more key of state for each topic.

**Second fix.** In MQTT 5 those two histories differ, since [B says whether it was retained](../mqtt-live-subscriptions.md). Only a hidden repeat of the retained payload goes unseen, which is [a hidden message like any other](mqtt-unseen-losses.md).

**Tests.** `TestANewRetainedMessageThatAnACLHidCounts` and `TestAnEarlierRetainedMessageThatCameAgainBehindAnACLCounts`, which failed before, and `TestAHiddenRepeatOfTheRetainedMessageChangesNothing`.
