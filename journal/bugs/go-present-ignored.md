# A Go kind gave no present value

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A gate that was added behind a custom latch stayed shut until the latch next emitted.

**Cause.** Each reader works out its present values on its own host, which may lack the kind. So no custom kind was asked.

**Fix.** The reader's host calls the kind's `Present`, and nothing else of it. For `StateIsPresent` the program says so, and the host needs no code.

**What is left.** With a function of the kind's own, a reader on a host that lacks the kind starts without the value, and says so in `errors`. No host then has both the code and the reader:
placing the reader by the kind could leave it no host at all, and the deploying host would race the values that are saved meanwhile. A kind that uses `Latest` gives none either, as the deploy says, since
its value would take calls that only its own host may make. Neither was built.

**Tests.** `TestANewReaderGetsAGoKindsPresentValue`, which failed before, and `TestAStateThatIsThePresentValueNeedsNoKindOnTheReadersHost`. `TestAGoKindsPresentValueReachesAHostThatLacksItsFunction` is marked as expected to fail.
