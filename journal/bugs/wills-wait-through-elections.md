# Each election restarted the wait for a lost host's wills

**Found by** an independent tester (a model), with hosts that come and go.

**How it showed.** A device's host was lost, and the leader restarted every 3 s. No will came in 45 s, though the broker acknowledged other messages all along.

**Cause.** The five seconds were counted in the leader's memory, from the start of its term.

**Fix.** From version 6, the broker stores how long a listener has been out of reach, every half second, and the next leader counts on from there. The listener's return clears it.
A lost host so costs up to nine small steps, and an election adds its own length and at most half a second to the wait.

| Other option (only argued) | Why it lost |
|---|---|
| Count from the stored time at which the listener was last heard | A quiet listener's is hours old, so any election would publish its wills. |
| Store the moment at which it was first missed | That counts the time without a leader, in which no listener can be in reach. After an outage, the first step would give up a host that was about to connect. |

**Tests.** `TestElectionsDoNotRestartTheWaitForALostHostsWills` failed before. `TestOnlyTheTimeUnderALeaderSinceAHostsLastReturnCountsTowardItsWills` guards against wills that come too soon.
