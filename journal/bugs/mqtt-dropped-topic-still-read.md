# Messages of a dropped topic reached the new program

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** A deploy replaced `home/#` and a filter for the door with `home/door`, while the input's host slept. Then 96 meter readings rang the bell, which neither program allows.

**Cause.** The first fix for [a dropped queue](mqtt-topic-edit-drops-queue.md) delivered such messages if the input read payloads as before. It ignored the blocks behind the input.

**Fix.** That part is undone. Each such message with QoS 1 goes to `errors`.

**What lost.** Comparing all the blocks behind the input, since a source does not see them.

**Cost.** An edit that drops a busy topic can fail `health` until `dismiss`.

**Test.** `TestWhatWasQueuedUnderAFormerTopicIsReportedOnce`, which failed before.
