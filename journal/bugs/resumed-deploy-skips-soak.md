# A `coop deploy` that was run again skipped the soak

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** A rollout of a program that fails after 8 s was interrupted in its first soak, and run again at once. All six homes got the program, in place of three.

**Cause.** The inventory said which program each Body had been given, but not whether anyone had watched it since.

**Fix.** A Body is marked before it is given a program, and unmarked after a whole soak. A rollout that finds a marked Body with its program begins with a soak.

**What lost,** on paper. Noting the time would spare some waiting, but a corrected clock could then cut the soak short.

**Cost.** An interrupted soak starts again from its beginning.

**Test.** `TestAResumedRolloutSoaksTheWaveThatWasInterrupted`, which failed before.
