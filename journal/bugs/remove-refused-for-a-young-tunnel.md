# `remove` was refused just after another member had started

**Found by** one failure of `TestAStrandedMemberThatOnlyDialsOutIsFoundOnceItListens` on loaded cores.

**How it showed.** `remove laptop` said that the other members could not reach each other without it, although two of them listened on one network.

**Cause.** A member opens a tunnel to each peer that it has no session with, even while its own dial is under way. The leader judged by the sessions of one instant, so the member that carried such a tunnel looked like a hub.
The first failure left no trace of the sessions. A short cut between two members gives the same refusal every time.

**Fix.** A refusal that rests on sessions is no longer final. The leader answers that it is busy, and the API asks again for 5 seconds before it refuses. One that rests on addresses still comes at once.

| Option | Why not |
|---|---|
| Ignore young tunnels | A real hub could then be removed just after the others had started, which strands the Body. |
| Open tunnels later | That would slow recovery from a cut link. |

**Cost.** If members have addresses that nobody reaches, the refusal takes 5 seconds.

**Test.** `TestARemovalWaitsForALinkThatIsAboutToComeUp`, which failed before.
