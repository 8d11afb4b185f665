# After a broker's crash, new messages were dropped as repeats without a word

**Found by** an independent tester (a model), on recent fixes.

**How it showed.** Mosquitto saved, queued equal pulses during a broken link, delivered them, and crashed. A hundred more were published before the `mqtt_in` was back, and none arrived. `errors` spoke only of messages that the broker had held at its crash.

**Cause.** The broker gave the new pulses the numbers of those that had been queued, so they passed for that queue.

**Why the loss cannot be prevented.** Had the broker saved a moment later, it would have brought back the first hundred of the old queue. It then sends the same numbers, flags and bytes, and delivering them would count each twice.

**Fix.** The report of the crash now names such messages too, and so does the manual. It costs nothing.

**Test.** `TestTheReportOfACrashSaysThatNewTwinsOfItsQueueAreLost`, which failed before.
