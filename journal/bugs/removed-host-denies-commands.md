# A removed host told a member's commands that their key was revoked

**Found by** an independent tester (a model), on hosts that carry many Bodies.

**How it showed.** With a laptop's own host off, 126 of its 360 commands failed with "missing, unknown or revoked". They had reached a removed host that still ran.

**Cause.** A removed host knows no credential, and answered `denied`. The client believed the first denial.

**Fix.** It answers `unavailable` to requests that can only be about a Body that has removed it. A token on a shared host may not say which Body it is for, and a sleeper may not know a new key, so the client also asks a second member after a denial.

**Cost.** 503 where there was 401. A revoked credential costs one more request.

**Test.** `TestARemovedHostSendsCallersToOtherMembers`, which failed before.
