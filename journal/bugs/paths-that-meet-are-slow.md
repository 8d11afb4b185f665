# Paths that meet run without chains, on one core (open)

**Found by** a reviewer (a model), who noticed that the `mixed` workload had left two tests of the runner when [values began to be taken in order](../order.md).

**How it shows.** A wave of 1,000 values through `mixed` makes 3,982 allocations, where the test allows 20. None of 30 rounds is spread over cores, where the test asks for 15.
The answers are right. An input cost 9.1 µs after that change, and 3.4 before.

**Cause,** from reading: a component before a meeting of paths must pass on each value's origin, which a chain does not do. So such components are in no chain, and only chains are spread.

**Fix.** Not attempted.

**Tests.** `TestPathsThatMeetAllocateNothingForAValue` and `TestPathsThatMeetAreSpreadOverCores` are the two former checks, unchanged, as expected failures.
