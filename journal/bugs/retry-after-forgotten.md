# `Retry-After` was forgotten when an effect moved

**Found by** an independent tester (a model), on effects.

**How it showed.** A server asked for 600 s of peace, the host was stopped, and a request came at once.

**Cause.** The time was kept beside the host's connections.

**Fix.** The effect returns `component.RetryAfter`, the driver obeys it, and claims and acknowledgements save it in the outbox's `Duty`. An edit of the block
ends it, since the owner may have changed the server or the key.

**What failed.** Saving it with the obstacle misses a 503 to an effect that is not repeatable, which leaves a doubt and no obstacle.

**Cost.** One more type in the public `component` package.

**Test.** `TestRetryAfterOutlivesATenure`, which fails with the fix taken out.
