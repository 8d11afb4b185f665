# Dropped messages were counted modulo 65,535

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 66,000 were reported as 465. With a queue that was still full, the count was one too high.

**Cause.** A gap in 16-bit numbers was stated as the count, and included the input's own request for the version.

**Fix.** The report says "at least", and leaves out the requests that are unanswered.

**Cost.** The text of the report has changed.

**Test.** `TestWhatTheBrokerDropsIsCounted`, which failed before.
