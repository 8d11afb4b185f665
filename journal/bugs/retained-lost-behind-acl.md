# A retained message that an ACL had hidden never counted (open in part)

**Found by** an independent tester (a model), on [the fix for stale retained messages](stale-retained.md), which brought it.

**How it showed.** The ACL denied reading for a second, in which "open" was published and retained. The input stayed at "closed", even after a restart, which used to bring "open".

**Cause.** A replayed message with QoS 1 was taken for one that the session had already brought. But [an ACL's drops leave no trace](mqtt-unseen-losses.md).

**Fix.** It is old only if its payload is among those heard on the topic from its last replay on. They are kept in a Bloom filter of 64 bits.
That left a door, whose payloads have all been heard. Now [a guest tells which messages are retained](stale-retained.md). If the last one heard was, a replay that differs is newer, and counts.

**What stays open.** A retained A, an unretained B, and A again behind the ACL. The input gets the same bytes without that last A, when counting the replay would be wrong. No client can be right in both.

**What lost.** Undoing the earlier fix. Its bug needs no fault: any move or restart puts a stale value in place of a newer one, and acts on it. This one needs a mistake in the ACL, which loses messages
anyway, and was mended only if the input happened to connect again. `retained = "always"` takes every replay.

**Cost.** One more key of state for each topic.

**Test.** `TestANewRetainedMessageThatAnACLHidCounts` and `TestAnEarlierRetainedMessageThatCameAgainBehindAnACLCounts`, which failed before. `TestAnOvertakenMessageThatCameAgainBehindAnACLCounts` is an expected failure.
