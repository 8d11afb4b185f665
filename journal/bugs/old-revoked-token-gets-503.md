# A revoked token from before the upgrade can get 503, not 401 (as the manual says)

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** Another Body of the host lacks a majority. The token is refused all the same.

**Cause.** By reading: such a token does not name its Body. To the host it is an unknown token, which the Body without a majority may have issued out of its hearing.
401 would tell the holder of such a good token to give it up, so 503 is the only answer that is true of both.

**Fix.** None, since [the manual](../../docs/access.md) gives that answer. A newer token names its Body, and a request with an older one can name it with `body`.

**Test.** None for older tokens. `TestARevokedTokenIsDeniedThoughAnotherBodyHasNoMajority` covers newer ones.
