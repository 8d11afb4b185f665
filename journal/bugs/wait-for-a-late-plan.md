# `status --wait` gave up on a Body that was serving

**Found by** restarting a member while its leader's host had six other busy Bodies. Two waits of five ran out after 30 s, and the rest took 11 to 27 s.

**Cause.** The command waited for a plan that lists every member that is up. Such a leader [puts that plan off](../idle-plans.md) for up to a minute.

**Fix.** The status says when the plan is out of date only about members that run nothing. The command waits 3 s for such a plan, which is longer than any other leader takes to make it.

**Tests.** `TestAPlanThatLacksOnlyAnIdleMemberLags` and `TestAWaitEndsOnceThePlanHasLaggedForAWhile`.
