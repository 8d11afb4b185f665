# An edit of `retained` delivered each topic's last message again

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An `mqtt_in` with `retained = "ignore"` took three retained messages as they were published. After an edit to `"changed"` or `"first"`, all three came again, unreported.

**Cause.** Under `"ignore"` and `"always"`, the input kept nothing about its topics, since it had no use for that yet. After the edit, every topic looked unheard.

**What failed.** In `df7db87a` every setting noted every topic. A second tester (a model) used `"ignore"` with a new topic for each reply, and those notes filled a Body of 2 MiB after 43,000 messages.

**Fix.** Those two settings note the first 4,096 topics that may have a retained message. MQTT 5 tells which those are, and at an older broker any may.

**Cost.** That is a few hundred KB of state at most.

**Still open.** The edit still repeats the last message of a topic past that limit, or of one that has been quiet since the upgrade from `776ca872`.
`TestAnEditOfWhichRetainedMessagesCountRepeatsNoneOfVeryMany` is marked to fail.

**Tests.** `TestAnEditOfWhichRetainedMessagesCountRepeatsNone`, whose four cases failed before, and `TestAnInputThatIgnoresReplaysDoesNotGrowWithItsTopics`, which failed under the first fix.
