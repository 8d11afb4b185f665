# `allow network public` let a Body reach the host and its network by their global addresses

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The machine had a global IPv6 address, as in a home with IPv6. A Body that was allowed only `public` read the machine's own server there.

**Cause.** Fixed ranges alone said what is public.

**Fix.** The networks of the machine's own interfaces are left out too, read at each dial, and for IPv6 at least the /64. A public name may not lead there either.

**Cost.** A rule with a public name for a neighbour's global address must become that address.

**Test.** `TestPublicLeavesOutTheMachinesOwnNetworks`, which failed before.

**The home's other subnets.** Those still counted as public. Only the router learns how long the home's prefix is, so the host now leaves out the whole /48, the most that a home is usually given.
That also leaves out some neighbours, who then need a rule by address. Members are still dialled there. `TestPublicLeavesOutTheHomesOtherSubnets` failed before.

**What no host can know.** The router's outer IPv4 address appears nowhere on the machine, and neither does a range of the home's under another prefix. Asking a server outside would show only the outermost of several routers, and only for one uplink. A firewall or a narrower rule has to cover those.
