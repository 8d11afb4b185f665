# Editing a topic dropped the messages that were queued under the old one

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The input's host slept, 20 messages with QoS 1 were published, and a deploy changed `topic`. The input acknowledged all 20, and neither emitted nor reported them.

**Cause.** A message that matched none of the present filters counted only for its packet number.

**Fix.** Such a message goes to `errors`, with its topic and the first 1,000 characters. The bookmark keeps a dropped filter until the first lull.

**What lost.** Reading them all with the new reader would turn 21.5 degrees into 0.0215, if topic and unit change together. Reading them where the reader is unchanged [gave wrong actions](mqtt-dropped-topic-still-read.md).

**Cost.** Nothing marks the deploy in the broker's queue, so the old topic is reported until the input next connects.

**Test.** `TestWhatWasQueuedUnderAFormerTopicIsReportedOnce` and `TestAFormerTopicIsNotReadAsTheNewOneIs`, which failed before.
