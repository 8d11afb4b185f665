# The unfinished line of a sensor's command that failed was not reported

**Found by** an independent tester (a model), on connectors.

**How it showed.** `echo 1; printf 23; exit 1` gave 1, and nothing in `errors`, where the manual promises a failed reading.

**Cause.** The rest of the line was looked at only after a clean exit.

**Fix.** It is a failed reading however the command ends, unless the sensor itself is being stopped.

**Cost.** None.

**Test.** `TestOnlyANewlineEndsALine`, which expected the silence, now requires the error. So changed, it failed before.
