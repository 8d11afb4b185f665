# A panic in a query could end the host

**Found by** a review of the code (by a model). No input is known that causes one.

**Cause.** With four cores and four keys, a query read on further goroutines, outside the HTTP server's `recover`.

**Fix.** A query reads on its caller's goroutine alone. That also removes a second form of the search, which small machines never ran.

**Cost.** Long charts of many keys are slower. [An earlier trial](../history.md#steps-that-are-no-whole-hour) gave 223 ms for 165. It was not measured again.

**Test.** `TestAPanicInASearchReachesItsCaller`, which ended the process before.
