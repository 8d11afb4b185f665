# A request begun before a revocation was carried out after it

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** The headers of a deploy were sent, the token revoked, and the content sent five seconds later. The program was replaced. A removed member could remove another in the same way.

**Cause.** The credential was checked once, before the content was read, which may take two minutes.

**Fix.** The leader checks it again as it appends ([callers](../callers.md)).

**Cost.** None.

**Test.** `TestARequestThatBeganBeforeItsTokenWasRevokedIsDenied`, which failed before.
