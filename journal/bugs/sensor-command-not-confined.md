# A later Body's sensor could read the first Body's secrets

**Found by** an independent tester (a model), on real hosts, while trying [the confinement of commands](exec-is-no-sandbox.md).

**How it showed.** A later Body that was allowed `cat` read another Body's secret with a `sensor`. The same command in an `exec` was refused.

**Cause.** A source's site was wrapped in a type that embedded only `component.Site`, which dropped the method that names the hidden paths.

**Fix.** The wrapper embeds the whole site, so a source has every method that an effect has.

That alone would have silenced `tail -F ~/app.log` at the first rotation, since Landlock grants the files directly above the host's folder one by one.
So a confined line sensor was started again when such a file was replaced.

**Cost.** That restart repeated and missed readings, and the host now [lends the file](confined-tail-repeats-and-skips.md) instead.

**Test.** `TestALaterBodysSensorFollowsARotatedLogButReadsNoSecret`, which fails without either half.
