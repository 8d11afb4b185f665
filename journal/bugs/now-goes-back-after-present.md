# `now` went back after a present value

**Found by** an independent tester (a model), on the core.

**How it showed.** A meter was added behind a `changed` for which a value had waited 4 s. It saw `now` go back by 4 s.

**Cause.** The present value had the time of the deploy, and a first call left the component's clock alone.

**Fix.** A present value that acts sets the clock. That is saved until a later call has passed it, and the component's chain is not used meanwhile.

**Test.** `TestNowDoesNotGoBackAfterAPresentValue`, which failed before.
