# `settle … retry` gave a value a new token

**Found by** an independent tester (a model), on connectors and custom kinds.

**How it showed.** A retried request had another `Idempotency-Key`, so a server that refuses repeats did it twice.

**Cause.** A retry is a new value in the outbox, and a token is made from a value's place there.

**Fix.** A doubt keeps its first place, and the retried value carries that in its origin.

**Cost.** A server that remembers a failure under the key gives the same failure again. Doubts from before format 3 still get a new token.

**Test.** `TestARetriedValueKeepsThePlaceOfItsFirstAttempt`.
