# A leader resigns for a slow commit while a majority answers it

**Found by** reading the logs of [overloaded fleets](../stuck-bodies.md#what-is-left).

**How it showed.** The loss of a follower also cost an election.

**Cause.** A leader takes its own links for broken if one breaks while a commit takes over a second. Under overload many commits do.

**Fix.** It stays if a majority of holders has kept its contact since the last commit. A leader whose links pass only small packets still goes, since those contacts end too: in 300 seeds of `small-packets` the slowest recovery was 2.74 s before and after.
Its gain in a fleet was not measured by itself.

**Test.** `TestALeaderOutlastsASlowCommitWhileAMajorityStaysInTouch`.
