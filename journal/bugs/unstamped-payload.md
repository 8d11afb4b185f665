# A payload that an earlier release saved could be read by a program for another address

**Found by** a developer (a model), from the code, while fixing [the same for new payloads](payload-read-by-new-program.md).

**How it shows.** A reading or answer from before the upgrade still waits, or is still its source's last and fills a `by` or field. A deploy changes both the address and `emit`, and the new `emit` reads it.

**Cause.** It has no stamp, so nothing tells which block took it.

**Fix.** The first deploy after the upgrade to version 4 widens every device's inbox, and still has the old block. It fills the new field `stamp` with that block's, in all that waits and in the last message.
A stamp that format 3 folded into a message takes precedence.

**What lost.** To refuse all such payloads would lose those that wait at any upgrade. The leader cannot note the stamp at the raise, since only a host that has built the block knows it.

**Cost.** Such a value is decoded and encoded once more as it is read. If format 3 had already edited the block, the payload gets the edited block's stamp.

**Test.** `TestAPayloadOfAnEarlierReleaseIsNotReadByAProgramForAnotherTopic`.

**A block that format 3 had already edited** read such a payload as that release would have. An MQTT message names its topic, so one without a stamp now goes to `errors` if the input no longer reads that topic.
A stamp that the deploy has filled in has its reading inverted, and counts as none for that. The cost is that such a message goes to `errors` even if only the topic was edited.
`TestAPayloadIsNotReadByABlockThatAnEarlierReleaseEdited` failed before.

**Still open for other addresses,** such as a broker, a URL or a file, which the payload does not name. Only the block before the edit knows its stamp, and the leader cannot build that. The Body may still keep that program, so a fix is not ruled out.
The upgrade reports, in `errors`, each device that has payloads waiting and has not run since its last edit. `TestAPayloadIsNotReadByABlockThatAnEarlierReleaseGaveAnotherServer` is marked to fail.

**Closed.** What is left comes only from data that an earlier release wrote, so [the changelog](../../CHANGELOG.md#upgrading-to-version-6) has the step, and it is no longer listed as a bug. Its marked test was deleted; `3b4e5495` has it.
