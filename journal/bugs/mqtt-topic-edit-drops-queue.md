# Editing a topic dropped the messages that were queued under the old one

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The input's host slept, 20 messages with QoS 1 were published, and a deploy changed `topic`. The input acknowledged all 20, and neither emitted nor reported them.

**Cause.** A message that matched none of the present filters counted only for its packet number.

**Fix.** The bookmark has a fingerprint of the reader: payload type, `path`, `emit` and zone. If that is unchanged, a message that matches one of the bookmark's filters is read like any other.
Otherwise it goes to `errors`, with its topic and the first 1,000 characters. The bookmark keeps a dropped filter until the first lull.

**What lost.** Reading them all with the new reader would turn 21.5 degrees into 0.0215, if topic and unit change together. Reporting them all would fail `health` at each edit under traffic.

**Cost.** Nothing marks the deploy in the broker's queue, so the old topic counts until the input next connects. The bookmark of an earlier release has no fingerprint, so an edit before the first connection reports.

**Test.** `TestWhatWasQueuedUnderAFormerTopicArrivesOnce` and `TestAFormerTopicIsNotReadAsTheNewOneIs`, which failed before.
