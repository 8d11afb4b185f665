# Members' addresses bypass a Body's network rules (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A later Body's owner lets in a member with any address, and the shared host dials it. With no majority, `status` then told that owner how the dial went, which maps the operator's network.

**Cause.** Peers are dialled without a rule. A host cannot tell a member's true address from a false one before it has sent a packet there.

**Fix.** Partly. For a Body whose allowance is not open, only the host's own key is told why a dial failed, unless the peer runs another version. The tenant chooses none of the bytes of the TLS greeting.

Filtering peers' addresses by the network rules was built. It stopped the dial, but a Body of three shared hosts with default allowances never formed (30 s, against 0.3 s without it). It was dropped: every operator would have to allow each member's every address in advance, and a move would cost the majority.

A second attempt dialled a later Body's members only as near as one had been met: on the internet, on private networks, or on this machine. It passed this bug's test, and was taken out when an independent tester (a model) showed its price.
A laptop that only dials out, and had joined through a public server, never dialled the holder on its own LAN. When the server died, two of three holders were up and every send was refused (2 of 2 runs).
A host can meet a member nearer only by dialling it or being dialled, and to the laptop that holder's address looks just like a false one.

Three narrower rules were weighed too, and not built:

| Option | Why it lost |
|---|---|
| Dialling only members that joined earlier | The tenant can change an earlier member's address too |
| Dialling only where a member has connected from | Two shared hosts each wait for the other, at first and whenever both have moved |
| Leaving out loopback | The rest of the operator's network stays in reach, and members behind a tunnel are cut off |

**Cost.** A later Body's tokens, page and other members no longer see that host's dial errors.

**Test.** `TestOnlyItsOperatorLearnsWhyAHostCouldNotDialForALaterBody`, which failed before. `TestAConfinedBodyCannotHaveItsHostDialAnAddress` is an expected failure.
