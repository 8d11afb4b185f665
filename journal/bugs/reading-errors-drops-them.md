# Opening `recv errors` drops failed values that were still kept (open)

**Found by** an independent tester (a model), on the required behaviour.

**How it shows.** With `set limit 8MiB`, 35,516 values failed and 17,404 were said to be kept. The reader got 198. It was not seen with limits of 64 or 512 MiB. `dropped` is also too low until the next trim.

**Cause.** By reading: `ErrorsBeyond` counts values that are dropped but still in memory, and so drops the same excess again.

**Fix.** Leaving those out passed a unit test, but has not been through the simulator, so it is not in.

**Test.** None in the project yet.
