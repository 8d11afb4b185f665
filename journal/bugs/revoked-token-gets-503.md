# A revoked token got 503 while another Body of the host had no majority

**Found by** an independent tester (a model), in [a fresh fix](new-token-denied.md).

**How it showed.** A webhook was told to try again, not that its token was revoked, though its own Body was well.

**Cause.** A token did not name its Body. So unless the request did, the host could not rule out that the token was new in the Body that it could not ask.

**Fix.** A token now carries the first four bytes of its Body's id, and only that Body is asked. Older clients pass over the new field.

**Cost.** Tokens are a few characters longer. An older token, or a key, still gets 503 there unless the request has `?body=`: the host then really does not know.

**Test.** `TestARevokedTokenIsDeniedThoughAnotherBodyHasNoMajority`, which failed before.
