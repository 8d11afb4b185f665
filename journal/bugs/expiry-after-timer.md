# `expiry` was ignored behind a late timer, or behind a newer value

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** After 12 s down, a request behind a `debounce` was made despite `expiry = "4s"`. So was an old "open" that followed a newer "close" from another source.

**Cause.** An action aged from the time that its component saw. That is the present for a late timer, and never goes back.

**Fix.** It ages from when its value was saved, or its timer was due.

**What failed.** That alone would expire what a clock says after an outage: a `during` that turns the porch light on at boot was due at sunset. An origin now carries how much later it was true.

**Cost.** One more byte in each run of origins.

**Test.** `TestAValueAgesFromWhenItWasSavedThoughItIsHandedLater`, which now parts the two times, and `TestAnActionAgesFromItsOwnOriginUnlessAClockSpokeOfThePresent`.
