# A payload that an earlier release saved can be read by a program for another address (open)

**Found by** a developer (a model), from the code, while fixing [the same for new payloads](payload-read-by-new-program.md).

**How it shows.** A reading or answer from before the upgrade still waits, or is still its source's last and fills a `by` or field. A deploy changes both the address and `emit`, and the new `emit` reads it.

**Cause.** It has no stamp, so nothing tells which block took it.

**Why it is open.** To refuse all such payloads would lose those that wait at any upgrade. Let the source give one more reading before such an edit.

**Test.** `TestAPayloadOfAnEarlierReleaseIsNotReadByAProgramForAnotherTopic`, which is marked to fail.
