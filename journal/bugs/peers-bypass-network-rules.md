# Members' addresses bypassed a Body's network rules

**Found by** the project's own reasoning, before any tester.

**How it showed.** A later Body's owner lets in a member with any address, and the shared host dials it. With no majority, `status` then told that owner how the dial went, which maps the operator's network.

**Cause.** Peers were dialled without a rule. A host cannot tell a member's true address from a false one before it has sent a packet there.

**A first fix.** For a Body whose allowance is not open, only the host's own key is told why a dial failed, unless the peer runs another version. The tenant chooses none of the bytes of the TLS greeting.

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

**The fix.** The third attempt joins two rules that each failed alone. A private address may be dialled if a member had it when the operator joined the Body, which `join` prints, or if a member has since called from it.
Of any two members, the later therefore may dial the earlier, and the earlier may once they have met. Both lists are saved in the allowance, as addresses with ports, and serve no program.
A folder of an older version starts with its members' present addresses. What is left of the laptop's case, a member that only dials out and a private one that joins after it, is mended by local discovery, or else reported at once as `barred`, and not first when the server dies.

**Cost.** One small synced write on a shared host for each address at which it first meets a later Body's member. Two shared hosts that both move need discovery, `locate` or a rule, and so does a public name that leads to a private address.
Without local discovery, a shared host that only dials out needs a rule for each private member that joins after it. Until then the Body may survive no loss, as a tester (a model) showed: `health` fails on that host, and the others' `status` says who meets only through a third.
Taking a third member's word for the address would end that, but the tenant can give its own machine any private address.
A member that has joined but never run is `barred` on shared hosts until it does. A later Body's tokens, page and other members do not see that host's dial errors.

**Test.** `TestOnlyItsOperatorLearnsWhyAHostCouldNotDialForALaterBody` and `TestALaterBodyCannotHaveItsHostDialAnAddress`, which failed before, `TestSharedHostsFindEachOtherAfterEitherHasMoved` and `TestAMembersAddressAllowsNothingElse`.

## Addresses that were planted before the join

Those were still greeted, and so were the addresses in the invite. Commit `377b74ea` noted only the inviter's and the relays'. But two shared hosts that one member had invited never met without discovery (30 s, against 0.4 s), since neither might dial first.
A co-op's servers on a private network are such hosts. The tenant could also still plant addresses as its own, or in the invite. So that was undone.

**Fix.** No host can [tell the true addresses from the false](shared-dialler-misses-newcomer.md), so the operator says beforehand which private ones a join may use: with `join --members-at`, or once in the host's `BODYLINE_MEMBERS_AT`.
The rules select among the addresses that the invite and the Body list at that moment, and only those are saved. So they open nothing to programs, or to members that are listed later.
If no address of the invite is allowed, `join` sends nothing, and prints the flag to give. Other members' addresses are left out, and `join` names them.

| Option | Why it lost, on paper |
|---|---|
| Refusing every join that lists an address which no rule allows | Nearly every home lists its own LAN addresses. A co-op on the internet would have to allow those in its own network, which is the hole itself. |
| Trusting the invite, since the operator typed it | It is an opaque code that the tenant writes. |
| `allow network` before the join | The Body has no allowance yet, and that rule opens the address to its programs too. |

**Cost.** A second Body on the host's own network needs one flag, and so does a drill with `--beside`. Memberships from before keep their addresses.

**Tests.** `TestASharedHostDialsNoFalseAddressThatWasListedBeforeItJoined` failed before. `TestALaterJoinDialsOnlyThePrivateAddressesThatItsOperatorAllows` plants addresses in an invite, on real hosts.
