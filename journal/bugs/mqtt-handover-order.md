# SIGTERM reordered messages

**Found by** an independent tester (a model), on MQTT.

**How it showed.** The output had 270, 273, 275-277, 271-272, and `errors` called two of them lost.

**Cause.** Once the source was told to stop, a `select` had two ready cases, and kept or dropped each message at random.

**Fix.** It drops every message from then on, so what is saved is an unbroken prefix.

**Cost.** None.

**Test.** `TestAStoppedInputOffersNoMessageAfterOneThatItLetGo`, which failed before.
