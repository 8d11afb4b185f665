# After two recoveries in a row, a survivor could not follow

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** `recover --yes` was run twice. Another survivor's `join --replace` was refused, and a plain `join` put that host in both Bodies, without its secrets in the living one.

**Cause.** A Body named only the one that it was last recovered from.

**Fix.** From version 5, a recovery also carries over the 32 Bodies before that one. `join`, a token that several of them know, and a door that is pinned to one of them all go by the whole list.

**What lost,** on paper. Dropping the check would let a wrong `--body` hand one Body's secrets to a stranger.

**Cost.** A recovery that was made before version 5 has forgotten what came before its ancestor.

**Test.** `TestASurvivorFollowsABodyThatWasRecoveredTwice`, which failed before.
