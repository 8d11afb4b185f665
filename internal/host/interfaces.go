package host

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// virtualPrefixes begin the names of the bridges that container and VM managers make, which
// other machines cannot reach.
var virtualPrefixes = []string{"docker", "br-", "veth", "virbr", "lxcbr", "lxdbr", "incusbr", "podman", "cni", "flannel"}

// BorrowedPrefix begins the name of each device that carries a Body's one address, which is never the host's own.
const BorrowedPrefix = "bodyline"

// interfaceAddrs lists this machine's addresses, those most likely to be reachable first. Android
// may refuse to, and its host then reaches its peers by dialling out.
func interfaceAddrs() []netip.Addr {
	interfaces, _ := net.Interfaces()
	names := map[netip.Addr]string{}
	for _, each := range interfaces {
		if each.Flags&net.FlagUp == 0 {
			continue
		}
		addrs, _ := each.Addrs()
		for _, addr := range addrs {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil && !strings.HasPrefix(each.Name, BorrowedPrefix) {
				names[prefix.Addr()] = each.Name
			}
		}
	}
	return byReach(names)
}

// ownNetworks lists the networks that this machine is on.
func ownNetworks() (networks []netip.Prefix) {
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			networks = append(networks, prefix)
		}
	}
	return networks
}

// byReach orders addresses, given the name of each one's interface. The interfaces take turns, so that one with
// many addresses crowds out no other.
func byReach(names map[netip.Addr]string) []netip.Addr {
	ips := slices.SortedFunc(maps.Keys(names), netip.Addr.Compare)
	turns, taken := map[netip.Addr]int{}, map[string]int{}
	for _, ip := range ips {
		name := names[ip]
		turns[ip] = taken[name]
		taken[name]++
		if slices.ContainsFunc(virtualPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			turns[ip] += len(ips)
		}
	}
	slices.SortStableFunc(ips, func(a, b netip.Addr) int { return turns[a] - turns[b] })
	return ips
}
