# Members' addresses bypassed a Body's network rules

**Found by** the project's own reasoning, before any tester.

**How it showed.** A later Body's owner lets in a member with any address, and the shared host dials it. With no majority, `status` then told that owner how the dial went, which maps the operator's network.

**Cause.** Peers were dialled without a rule. A host cannot tell a member's true address from a false one before it has sent a packet there.

**Fix.** A tenant gains nothing from a dial into a place where it has a host already. So the allowance notes the nearest of three circles in which a member has proved its key: the internet, private networks, or this machine.
The inviter's answer counts, and so does each later connection. A confined Body's members are dialled within that circle, where its network rules allow, and where `locate` or local discovery says. Others must dial in.

Also, for a Body whose allowance is not open, only the host's own key is told why a dial failed, unless the peer runs another version. The tenant chooses none of the bytes of the TLS greeting.

Filtering peers' addresses by the network rules alone was built first. It stopped the dial, but a Body of three shared hosts with default allowances never formed (30 s, against 0.3 s without it). It was dropped: every operator would have to allow each member's every address in advance, and a move would cost the majority.

Three narrower rules were weighed later, and not built:

| Option | Why it lost |
|---|---|
| Dialling only members that joined earlier | The tenant can change an earlier member's address too |
| Dialling only where a member has connected from | Two shared hosts each wait for the other, at first and whenever both have moved |
| Leaving out loopback | The rest of the operator's network stays in reach, and members behind a tunnel are cut off |

**Cost.** Two shared hosts that know a Body only from the internet do not dial each other's private addresses, unless they discover each other or an operator allows it. A later Body's tokens, page and other members do not see that host's dial errors.

The circles are wide: a member on one private network opens them all, and one that comes through a tunnel on this machine opens loopback. An upgraded membership keeps the circle of the addresses that its members have then, as a first Body keeps what it has used.

**Test.** `TestAConfinedBodyCannotHaveItsHostDialAnAddress` and `TestOnlyItsOperatorLearnsWhyAHostCouldNotDialForALaterBody`, which failed before, and `TestAnUpgradeStrandsNoMemberOfALaterBody`.
