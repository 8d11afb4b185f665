package host

import (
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

// byReach orders addresses, given the name of each one's interface.
func byReach(names map[netip.Addr]string) []netip.Addr {
	var ranks [2][]netip.Addr
	for ip, name := range names {
		rank := 0
		if slices.ContainsFunc(virtualPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			rank = 1
		}
		ranks[rank] = append(ranks[rank], ip)
	}
	for _, rank := range ranks {
		slices.SortFunc(rank, netip.Addr.Compare)
	}
	return slices.Concat(ranks[:]...)
}
