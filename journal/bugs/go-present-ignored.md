# A Go kind gave no present value

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A gate that was added behind a custom latch stayed shut until the latch next emitted.

**Cause.** Each reader works out its present values on its own host, which may lack the kind. So no custom kind was asked.

**Fix.** The reader's host calls the kind's `Present`, and nothing else of it. For `StateIsPresent` the program says so, and the host needs no code.

A kind that uses `Latest` is asked too. Its slots are not filled first, since only its own host may make its calls, so it stands at what it last emitted.

With a function of the kind's own, a reader needs the kind until it has had its present values, and the planner places it so. If no member in reach could run both, the deploy asks.
Once that is confirmed, the reader starts without the value, and says so in `errors`.

**What lost.** The deploying host could work the value out, but would race those that are saved meanwhile. To save it with each state would double the writes, and do nothing for state that is already saved.

**Cost.** Such a reader waits if every host with the kind is lost before its first step, unless the owner has confirmed a loss for it. The first plan for a program with such a kind waits until the deploy is saved.

**Tests.** `TestANewReaderGetsAGoKindsPresentValue`, `TestAGoKindWithSlotsGivesItsPresentValue`, `TestANewReaderRunsWhereAGoKindCanTellItsPresentValue` and
`TestADeployAsksIfNoHostOfAReaderHasTheKindOfItsPresentValue`, which fail without the fixes, and `TestAStateThatIsThePresentValueNeedsNoKindOnTheReadersHost`.
