# After a spell on link-local addresses, members never met again

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** DHCP failed, three hosts fell back to 169.254/16, and mDNS kept the Body going. After a restart they had their first addresses again, and no majority until the owner ran `locate`.

**Cause.** A host with no routable address advertised loopback, and the leader saved that over its real one. With only loopback peers on record, no host opened its mDNS socket.

**Fix.** Such a host advertises its recorded addresses and then loopback. And a peer at this host's own port cannot be on this machine, even at a loopback address, so it turns mDNS on.
That also frees a Body that has such records already.

**Cost.** None known.

**Test.** `TestMembersMeetAgainAfterASpellWithoutAddresses`, which failed before, and `TestAPeerAtThisHostsOwnAddressAndPortIsElsewhere`.
