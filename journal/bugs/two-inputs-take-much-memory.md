# A flood that two inputs read takes much memory (open)

**Found by** an independent tester (a model), on recent fixes to MQTT.

**How it shows.** A hundred clients each publish 5,000 messages of one byte, on a topic that two `mqtt_in`s of the Body's broker read. A host reaches about 600 MiB, against 55 with one input. `776ca872` does so too.

**Cause.** Probably each change of input makes a chunk of its own. It was not profiled.

**What is left.** No fix has been tried, and there is no test.
