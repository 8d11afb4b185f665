# After the clocks were put back, a long-past `Retry-After` stopped an effect

**Found by** an independent tester (a model), on the connectors.

**How it showed.** A server asked for a second's pause while the calendars were 2 h ahead. After they were put right, each move of the effect stopped it for an hour.

**Cause.** The end of the pause was saved as a bare time, and a new tenure compared it with the present one. [Invites](invite-outlives-ttl.md) and a broker's uptime had the same mistake.

**Fix.** It is saved with its epoch, and corrected as timers are.

**Cost.** A pause that `be7120f` saved is not kept.

**Test.** `TestAStepOfTheTimeLeavesRetryAfterItsLength`, which failed before.
