# An edit of `retained` delivered each topic's last message again

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An `mqtt_in` with `retained = "ignore"` took three retained messages as they were published. After an edit to `"changed"` or `"first"`, all three came again, unreported.

**Cause.** Under `"ignore"` and `"always"`, the input kept nothing about its topics, since it had no use for that yet. After the edit, every topic looked unheard.

**Fix.** The input notes each message in one way, and the setting decides only whether a replay counts. The second path, which also deleted old notes, is gone.

**Cost.** Those two settings now keep a few words of state for each topic, as the default does. What a host of `776ca872` took under them was not noted, so such an edit still repeats a topic that has been quiet since the upgrade.

**Test.** `TestAnEditOfWhichRetainedMessagesCountRepeatsNone`, whose four cases failed before.
