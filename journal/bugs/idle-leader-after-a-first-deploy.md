# The lead stayed on a member that ran nothing

**Found** by a developer (a model), who listed each Body's leader and placement while counting a fleet's bytes.

**How it showed.** In 24 of 60 Bodies the founder led and ran no component, so that every value made a further trip. No value was lost or wrong.

**Cause.** A deploy hands the lead to a holder with over twice the leader's components. That was weighed once, at the deploy's first plan. If the deploy came just after the joins, the busier member could not vote yet.

**Fix.** The leader waits for a busier member with storage, and for the end of a change of holders, until a host is lost (`cb6f4fce`). [The cost of a wave](../wave-cost.md) has the figures.

**Test.** `TestTheLeadFollowsADeploysWorkToAMemberThatHasYetToVote`, in the simulator.
