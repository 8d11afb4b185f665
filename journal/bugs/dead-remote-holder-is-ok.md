# `coop list` said `ok` of a Body whose remote holder was dead

**Found by** a new check in the test of homes behind routers, which expected four members in the list and found three.

**Cause.** A Body's summary was built from its list of contacts. That leaves out a remote holder, which must never be shown a token.

**Fix.** The summary describes the remote holder in a field of its own, without addresses. `coop list` and the metric `member_up` include it, and no job dials it.

**Test.** `TestAHomeWithARemoteHolderWorksWithoutItsUplink`, which fails without the fix.
