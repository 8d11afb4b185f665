# The address went to a host in another house

**Found by** an independent tester (a model).

**How it showed.** A remote holder served MQTT on a network with the home's numbers. When the owner died, it was appointed, and no host had the address from then on.

**Cause.** Being on the address's network was judged by numbers alone, which most homes share. A remote holder may also save nothing, so its taking was never confirmed.

**Fix.** A remote holder, and a member that needs a relay to reach a majority, says that it cannot have the address or the name.

**Cost.** None. A member that a VPN joins from such a network is still not told apart, and the manual says so.

**Test.** `TestTheChoiceOfAnOwner`, which failed before.

**Still open.** No fix has been tried for the VPN. Another member could confirm that it hears a candidate's announcements. `TestTheAddressDoesNotGoToAMemberBehindAVPN` is marked to fail.
