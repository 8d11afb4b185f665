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

**Cost.** Two more requests to the kernel every two seconds. A new router can cause a move or two.

**Test.** `TestTheAddressStaysBehindTheRouterThatMostHostsHave`, which failed before.

**Still open.** Nothing says which house is the home if it has no more hosts that serve MQTT than the other, or if the routers are unknown. `TestTheAddressDoesNotGoToAMemberBehindAVPN` shows that, and is marked to fail.
