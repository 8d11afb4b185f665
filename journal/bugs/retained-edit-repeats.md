# An edit of `retained` delivered each topic's last message again

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An `mqtt_in` with `retained = "ignore"` took three retained messages as they were published. After an edit to `"changed"` or `"first"`, all three came again, unreported.

**Cause.** Under `"ignore"` and `"always"`, the input kept nothing about its topics, since it had no use for that yet. After the edit, every topic looked unheard.

**What failed.** In `df7db87a` every setting noted every topic. A second tester (a model) used `"ignore"` with a new topic for each reply, and those notes filled a Body of 2 MiB after 43,000 messages.

In `3b4e5495` those two settings noted only the first 4,096 topics, which moved the bug to the next topic, and left it for any that had been quiet since an upgrade.

**Fix.** The first replay after the edit is judged by the old setting, and fills the notes. The bookmark lists the filters that the input has had under `"ignore"`, until that replay is saved. A topic that the same edit adds is not among them, so its retained message counts.
Under the two settings no note is begun, but one from before is kept true, so that an edit back hides no change.

**Cost.** After an edit from `"always"`, each retained message counts once more, as it would have at any connection. After one from `"ignore"`, a retained message that the input has never heard does not count until it changes.

**Tests.** `TestAnEditOfWhichRetainedMessagesCountRepeatsNoneOfVeryMany` and `TestAnInputThatIgnoresReplaysDoesNotGrowWithItsTopics`, which failed before, and `TestTheFirstReplayAfterAnEditIsJudgedByTheOldSetting`.
