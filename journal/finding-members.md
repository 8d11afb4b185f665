# Finding members after addresses change

**Members tell each other where they have met the rest, and ask by mDNS only for a key that is missing.**
Neither needs a majority. Two that only dial out now meet [through a third](tunnels.md).

A member's addresses are in the log, and a host that moves dials the others and records its new ones. That fails in two cases,
both reproduced with a network namespace for each host. If a majority of holders move at once, they cannot meet to write
anything, even though a member that stayed is talking to all of them. If every address changes, nobody can dial anybody.

## Through other members

The first idea was to pass the newest View on between members. It does not help the first case, because without a majority
there is no newer View. So the transport tells each peer at which IP address it has met the others. It costs one frame of
about 50 bytes for each pair when a connection opens, and nothing afterwards. With introductions ignored, the test in which three holders
move and only a member without a log stays put had not recovered after 20 s.

## mDNS

A host asks for a missing peer's key, and only that peer answers. There is no browsing and no announcing, because a host
knows exactly whom it wants, and so a healthy Body sends nothing. For the same reason it uses only a DNS message parser and
a multicast socket, not a service-discovery library. The socket must follow the machine from one network to another, which is the whole point.

The address is taken from the packet's source, which must be on a local network, and not from its records. The key is proved
by TLS, so a false answer costs one failed dial. With mDNS off, the test that changes every address had not recovered after 20 s.

## Members that only dial out

Two of them cannot connect. With the usual order of candidates, such a member led in the test, and the other was cut off from the Body.
It now declines the lead while a holder has an address, by the same flag that a leaving host uses. The same test
showed that each listed the other as down for ever; status now goes by the plan for those.

One that sleeps while all that it knew are replaced is stranded: it has nobody to dial, and nobody can dial it. A command that
records an address for it would need a majority, which may depend on this very member. Giving it a newcomer's address would
need a knock in the other direction. But newcomers already ask for it by mDNS, so it has only to listen for a while. That failed
when tried, because a host knocked only at members with a recorded address. It now also knocks at one that mDNS has found.

## Which addresses are believed

A name that ends in `.local`, of a member or a device, is looked up in `/etc/hosts`, then by mDNS, and after 0.4 s also in the DNS. If the DNS gives the same address for a made-up name, a public one is not believed, and a private one only once mDNS has failed.
An mDNS answer must come from a neighbour, and give an address that is private or on that neighbour's network.
While a host has only a link-local address, the Body keeps its earlier addresses on record.

A newcomer proves its membership to a member that slept through its join, however many joins came between. A host that only dials out, and reaches no leader, can find a newcomer that has taken over an old member's address.
