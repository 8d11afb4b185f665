# Any session kept a dial-out sleeper from the newcomer

**Found by** an independent tester (a model), on membership.

**How it showed.** A phone that had a session with a removed host, or with its old server for another Body, never found the newcomer, and `locate` did nothing.

**Cause.** The phone asked strangers for news only while it had no session with any member of its stale View, and never dialled a peer that had one.

**Fix.** It asks for as long as the Body has no leader. `locate` tries its address for that long too, whether or not the peer has a session.

**Cost.** A Body without a leader asks a stranger at a member's address about once a second. The stranger learns only the caller's key, as before.

**Test.** `TestARemovedMemberThatComesBackDoesNotKeepASleeperFromTheNewcomer`, which fails without the fix. The first test, `TestASessionWithARemovedHostDoesNotKeepASleeperFromTheNewcomer`,
turned out to pass without it too.
