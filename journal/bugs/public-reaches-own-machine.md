# `allow network public` let a Body reach the host and its network by their global addresses

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The machine had a global IPv6 address, as in a home with IPv6. A Body that was allowed only `public` read the machine's own server there.

**Cause.** Fixed ranges alone said what is public.

**Fix.** The networks of the machine's own interfaces are left out too, read at each dial, and for IPv6 at least the /64. A public name may not lead there either.

**Cost.** A rule with a public name for a neighbour's global address must become that address. Another subnet of the same home, and the router's outer address, still count as public.

**Test.** `TestPublicLeavesOutTheMachinesOwnNetworks`, which failed before.

**Still open.** No fix has been tried for the other subnets or the router's address. The host could leave out the whole prefix that the home was given. `TestPublicLeavesOutTheHomesOtherSubnets` is marked to fail.
