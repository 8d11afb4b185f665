# A later Body's sensor could read the first Body's secrets

**Found by** an independent tester (a model), on real hosts, while trying [the confinement of commands](exec-is-no-sandbox.md).

**How it showed.** A later Body that was allowed `cat` read another Body's secret with a `sensor`. The same command in an `exec` was refused.

**Cause.** A source's site was wrapped in a type that embedded only `component.Site`, which dropped the method that names the hidden paths.

**Fix.** The wrapper embeds the whole site, so a source has every method that an effect has.

That alone would have silenced `tail -F ~/app.log` at the first rotation, since Landlock grants the files directly above the host's folder one by one.
So a confined line sensor is started again when such a file is replaced, if its arguments or its errors name the file.
At first a new `~/app.log` also restarted a command that named `/elsewhere/app.log`. An absolute path now stands only for itself.

**Cost.** At that restart the command begins afresh: `tail -n0` misses the new file's first lines, and a `tail` of several files repeats the others' last lines. The sensor is listed as one that may have missed readings.

That restart was removed when commands came to get [whole folders](confined-tail-repeats-and-skips.md).

**Test.** `TestALaterBodysSensorFollowsARotatedLogButReadsNoSecret`.
