# A deploy that made two paths meet sorted the values that waited

**Found by** an independent tester (a model), on the core.

**How it showed.** 1 to 10 waited for a `route` whose host was off. A deploy joined its ports, and the output gave 1, 3, 5, 7, 9, 2, 4, 6, 8, 10.

**Cause.** Only streams on the way to a meeting keep more than the times, so the values of one log entry had equal origins.

**Fix.** Where the present program needs more, such a value is numbered by its place in the stream as it is read.

**What is left.** Values that had passed the fork before the deploy have no common numbering.
`TestValuesPastAForkKeepTheirOrderWhenADeployMakesTheirPathsMeet` shows it, and is marked as expected to fail.

**What failed.** Whole origins for every component before or after a fork, whether or not its paths meet. That was built, and the test passed. It was taken out again, since the worst
recovery of `far-large-values` (seed 30) went from 71 to 171 s, past its bound of two minutes; why was not found. It also took those components out of chains: in one run each of `BenchmarkInput`,
an input of `fan-out` went from 7.8 to 32 µs, and one of `mixed` from 9.1 to 21. And a call that emits very many values had to be exempt, or its origins would pass the call's limit.

**Test.** `TestValuesThatWaitedKeepTheirOrderWhenADeployMakesTheirPathsMeet`, which failed before.
