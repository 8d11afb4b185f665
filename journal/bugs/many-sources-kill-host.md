# 2,000 quick sensors exhausted their host

**Found by** an independent tester (a model), once, on the language. A developer repeated it.

**How it showed.** With `every = "1ns"` they took 7 GiB within seconds of the deploy.

**Cause.** Each source could have 1 MiB of readings unsaved, and nothing bounded them together.

**Fix.** Once a Body's sources on a host have 8 MiB unsaved, each waits at 2 KiB. The same run then peaked at 515 MiB, and another path took 0.2 s.
A least `every` would have refused programs that are deployed, and left other sources as they were.

**Cost.** While eight or more sources are saturated, the Body's others there also wait sooner.

**Test.** `TestManySourcesShareABoundOnWhatIsUnsaved`, which failed before.
