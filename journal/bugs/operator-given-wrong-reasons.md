# A co-op's operator was given wrong reasons

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| With the co-op's machine off, every healthy home was "VISIT: no member answers". | A survey knew only that nobody had answered. | It connects once to each relay of a silent Body. If all of them fail, that is the reason, and no visit is called for. | `TestALostRelayCallsForNoVisit` |
| After a revocation, `coop deploy` said "no member answers". | The same | It reports a member's refusal. | `TestARevokedOperatorIsToldSo` |
| After a recovery, `coop deploy` said that the household had deployed the co-op's own program. | The operator's texts are kept by Body, and a recovery makes a new one. | A summary names the ancestor, whose texts the new Body inherits. `coop forget` keeps them. | `TestTheCoopsProgramIsStillItsOwnAfterARecovery` |
| `status` said "Tried member-1 at it closed the connection". | A failed dial names an address, and an ended session did not. | It begins with "its last address". | `TestTheProblemOfAnEndedSessionBeginsWithAPlace` |

A household that names a false ancestor only lets the operator replace its own program.

**Left as it is.** Just after an enrolment, a second member can say that the relay has not admitted the home. By reading, that was true of its last try: the pass exists only once the Body names the relay, and is admitted after that. It ends with that member's next try.
