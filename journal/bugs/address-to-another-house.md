# The address went to a host in another house

**Found by** an independent tester (a model).

**How it showed.** A remote holder served MQTT on a network with the home's numbers. When the owner died, it was appointed, and no host had the address from then on.

**Cause.** Being on the address's network was judged by numbers alone, which most homes share. A remote holder may also save nothing, so its taking was never confirmed.

**Fix.** A remote holder, and a member that needs a relay to reach a majority, says that it cannot have the address or the name.

**Cost.** None.

**Test.** `TestTheChoiceOfAnOwner`, which failed before.

## A member behind a VPN

**Found by** a review of the code (by a model). Such a member is neither remote nor relayed, so it was chosen like any other, and first of all if it led.

**Fix.** From version 5 on, each host announces the MAC address of its router, which its kernel already knows. One whose router fewer members have than another comes last. Members remember each other's, since a loss would otherwise leave one against one.

| Option | Why not |
|---|---|
| Ruling such a host out | A repeater that rewrites MAC addresses would cost a home its only spare. As a preference, a wrong guess loses nothing. |
| Having another member confirm that it hears the candidate | The last host that is left at home has no witness, just when it is needed. |

**Cost.** Two more requests to the kernel every two seconds.

**Test.** `TestTheAddressStaysBehindTheRouterThatMostHostsHave`, which failed before.

**A mistake.** An independent tester (a model) found that commit 603a8929 moved the address when a home's router was replaced, since the first host to learn of that seemed to be elsewhere.
A router that no member has had now counts as the replacement of its member's last one. `TestANewRouterDoesNotMoveTheAddress` failed before.
Members keep that only in memory, so a leader that started during the change can still make a needless move. And a host that is carried to a house with the same numbers, and no other member, still counts as at home.

The same commit ranked a stopping owner above a spare that seemed to be elsewhere, so devices were refused for a second. A host that stays now comes first. `TestAStoppingOwnerYieldsToAHostThatSeemsToBeElsewhere` failed before.

## Two houses with as many hosts

Nothing said which house was the home if it had no more hosts that serve MQTT than the other, or if the other's router was unknown, as under a VPN that takes the default route. The cottage then won by leading.

**Fix.** From version 7, `set address` saves the router of the host that takes the request, if that came from its own machine or network. That host need not serve MQTT. Between equals, the house behind that router is the home.
Once no member that stays on is behind it any more, the judge takes the last one's new router for its replacement.

| Option | Why not |
|---|---|
| Let the saved router outrank the count | Two hosts at home, with the command given at the cottage, look just like two at the cottage with the command given at home. Counting already served the first, which we judge the likelier. |
| Save the router behind which devices have connected | The first choice comes before any device can. |
| Save the member that took the command | It may be a laptop. |

**Tests.** `TestTheAddressStaysInTheHouseWhereItWasSet` failed before. `TestTheHomeFollowsANewRouterButNoLaptop` covers the judge.

**Still open.** The other house wins if it has more hosts that serve MQTT, and may if no router is known. It also takes the address while no host at home can, which cuts off no further device, but makes `status` look well.
`TestTheAddressDoesNotGoToAMemberBehindAVPN` shows the last, and is marked to fail. An address that was set before version 7 must be set again to gain from the fix.

An independent tester (a model) also brought a tie about by restarting the others while one of two hosts at home was off, since they then forgot its router.
Routers are [now saved](address-leaves-the-home.md), and `TestRestartsDoNotForgetTheRouterOfAHostThatIsOff` was marked to fail until then.
