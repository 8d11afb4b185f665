# A broker that crashed back to a saved queue delivered it again

**Found by** an independent tester (a model), on MQTT.

**How it showed.** The output had 1-50, and then 1-51.

**Cause.** Fingerprints were consulted only with the duplicate flag, which the restored messages lack.

**Fix.** A message without the flag is a repeat if it has the same number, topic and payload as a recent one, and both came before their connection's version
message, that is, out of the broker's queue. The step back is reported.

**What failed.** Ignoring the flag after any step back drops true messages: the broker reuses the numbers since its copy, and a switch has only two payloads.

**Cost.** A new message that is such a twin is dropped, under that report. One that had waited behind a full window of a live connection still comes twice.

**Test.** `TestABrokerThatCrashesBackRepeatsNothing`, which failed before.
