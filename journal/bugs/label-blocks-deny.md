# A Body's name kept `deny` from reaching another Body

**Found by** an independent tester (a model), on access.

**How it showed.** The owner of one Body named it with the identity of another on the same host. `deny command` for that other one then failed as
ambiguous, and its command ran on.

**Cause.** `client.Pick` ranked names and identities alike.

**Fix.** An identity of at least the 12 digits that commands print wins over any name. A shorter prefix that is also a name is still refused as
ambiguous, since letting it win would send `--body cafe` to a Body whose identity happens to start so.

**Tests.** `TestANameCannotHideAnIdentity`, and `TestADeniedCommandStopsThoughAnotherBodyIsNamedAfterItsBody` on real hosts. Both fail without the fix.
