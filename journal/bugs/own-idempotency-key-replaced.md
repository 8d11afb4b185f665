# A block's own `Idempotency-Key` was replaced

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** An `http` gave an order's id as that header. The server got the Body's token instead, and so would have taken a repeated order twice.

**Cause.** The token was set after the block's headers.

**Fix.** The token is only the default. The four `Bodyline-` headers stay the Body's, since servers fence by them.

**Cost.** An action that is tried both before and after the upgrade has two different keys, if its block sets one.

**Test.** `TestABlocksOwnIdempotencyKeyIsSent`, which failed before.
