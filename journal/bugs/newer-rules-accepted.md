# A record with unknown rules was accepted

**How it showed.** In a unit test, a record with `Rules: 4` passed, and the Body stayed at 3. No release wrote one.

**Cause.** The judge took any higher number for its own.

**Fix.** `Rules` is pinned to 3, and any other number is rejected. [Versions](../versions.md) have a record of their own, at which an older build stops.

**Test.** `TestUnknownRulesAndLowerVersionsAreRejected` and `TestALedgerStopsAtAVersionThatItCannotRead`.
