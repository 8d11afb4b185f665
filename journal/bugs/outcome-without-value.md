# An outcome on the page was not tied to its value

**Found by** an independent tester (a model), on the page.

**How it showed.** "Saved" stayed for good beside values that others had set, or appeared under a value that was never sent.

**Cause.** All of a control's taps wrote one bare word to one place.

**Fix.** Each tap has a line of its own, with its value, input and time. "Saved" goes after 5 s, and a failure stays until the next tap.

**Test.** `TestACardSendsOnceAndTiesEachOutcomeToItsValue`, which failed before.
