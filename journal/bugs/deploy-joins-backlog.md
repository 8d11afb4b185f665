# A deploy that made two paths meet sorted the values that waited

**Found by** an independent tester (a model), on the core.

**How it showed.** 1 to 10 waited for a `route` whose host was off. A deploy joined its ports, and the output gave 1, 3, 5, 7, 9, 2, 4, 6, 8, 10.

**Cause.** Only streams on the way to a meeting keep more than the times, so the values of one log entry had equal origins.

**Fix.** Where the present program needs more, such a value is numbered by its place in the stream as it is read.

**What is left.** Values that had passed the fork before the deploy have no common numbering. That would take whole origins on every stream, and so in every chain. It was not built.
`TestValuesPastAForkKeepTheirOrderWhenADeployMakesTheirPathsMeet` shows it, and is marked as expected to fail.

**Test.** `TestValuesThatWaitedKeepTheirOrderWhenADeployMakesTheirPathsMeet`, which failed before.
