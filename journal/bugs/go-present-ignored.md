# A Go kind gives no present value (open)

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it shows.** A gate that is added behind a custom latch stays shut until the latch next emits. The deploy says that it gets no present value.

**Cause.** Each reader works out its present values on its own host, by running the components before it. That host may lack the kind.

**What was tried.** On paper: using the kind wherever the reader's host has it would make the answer depend on placement, and having the deploying host work the value out would race the values that are saved meanwhile.
Neither was built. `Builder.Present` now says that only built-in kinds' are used.

**Test.** `TestANewReaderGetsAGoKindsPresentValue` is an expected failure.
