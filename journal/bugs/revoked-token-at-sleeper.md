# A revoked token changed the Body through a member that was away

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** A token was revoked while one member was paused or stopped. A request that waited at that member was saved when it came back, in 16 of 18 tries.

**Cause.** The member judged the token by its own old View, and the command that it passed on named no credential.

**Fix.** The leader checks the credential of every command, value, acknowledgement and question, against all that it has appended ([callers](../callers.md)). A backup and the values of a stream are checked again once the member has caught up.

**Cost.** About 100 bytes on a leader stream whenever the caller changes.

**Test.** `TestARevokedTokenChangesNothingThroughAMemberThatSlept` holds a request for each route at a paused member. It failed before.
