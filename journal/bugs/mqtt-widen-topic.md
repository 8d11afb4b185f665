# Widening a topic lost messages that both filters match

**Found by** an independent tester (a model), on MQTT.

**How it showed.** About five of 250 a second were missing at each edit.

**Cause.** The old filter went a round trip before the new one came. In between the broker did not even number the messages.

**Fix.** The new come first. While both stand they overlap, so that connection speaks 3.1.1, in which Mosquitto sends one copy. The input then connects again in
version 5, for its window.

**What failed.** Only swapping the two requests would turn the loss into repeats, since version 5 gets a copy for each filter.

**Cost.** One more connection at such an edit.

**Since then** the input first [dropped the copies itself](mqtt-overlap-twice.md), and now [ends the old filter first](../mqtt-no-overlaps.md) again, but asks, and lists the gap.
