# A revoked token could vouch at a member that had slept

**Found by** a developer, while checking that the test of revocations covers every route.

**How it showed.** `POST /v1/vouch`, held at a paused member while its token was revoked, passed the check of credentials when the member woke.

**Cause.** A vouch is for one host's disk and never reaches the leader, so only the member's old View judged it.

**Fix.** A vouch by anything but the host's own key first asks the leader, for up to 5 s. If there is none it goes ahead, since that is what vouching is for.

**Cost.** 5 s for a token's vouch without a leader, or [1 s if a majority is waiting for it](token-vouch-waits.md). A member that is still cut off cannot know of the revocation.

**Test.** `TestARevokedTokenChangesNothingThroughAMemberThatSlept` now covers `vouch` and the page's login, and failed before.
