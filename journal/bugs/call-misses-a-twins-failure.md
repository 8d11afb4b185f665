# A call that failed in a join with a twin got 504

**Found by** an independent tester (a model), on the core. No release has it.

**How it showed.** A `map` joined two inputs, and fed both the output that answers calls and a `gate`. A call on which it failed got 504 on every try, in place of 422.

**Cause.** That output reads the join's [twin](stuck-value-overtaken-before-a-gate.md), but only the original reports failures. The host took those for failures off the call's way.

**Fix.** The way lists each twin under its original's name.

**Cost.** None. While the original waits for a stuck source, its report waits too, and a try that ends meanwhile gets 504.

**Test.** `TestACallGetsItsFailureInAJoinThatHasATwin` failed before.
