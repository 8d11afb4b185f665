package allow

import (
	"net/netip"
	"slices"
)

// Circle says how near to a host an address is. Each includes those before it.
type Circle string

// The circles, from the farthest.
const (
	Internet Circle = "public"
	Networks Circle = "private"
	Machine  Circle = "loopback"
)

var circles = []Circle{Internet, Networks, Machine}

// CircleOf places an address.
func (n Near) CircleOf(ip netip.Addr) Circle {
	switch ip = bare(ip); {
	case ip.IsLoopback() || ip.IsUnspecified():
		return Machine
	case n.isPublic(ip):
		return Internet
	}
	return Networks
}

// Nearest returns the one that includes the other.
func Nearest(a, b Circle) Circle {
	if slices.Index(circles, a) < slices.Index(circles, b) {
		return b
	}
	return a
}

// DialsAnywhere reports whether the Body's members may have any address.
func (a *Allowance) DialsAnywhere() bool {
	return a.IsUnconfined() || a.Members == "" || a.Members == Machine
}

// Dials reports whether the host may look for a member at addr, which it has found under name.
// A Body's owner chooses those addresses, but gains nothing from one where the Body has a host already.
func (a *Allowance) Dials(name string, addr netip.AddrPort, near Near) bool {
	return a.DialsAnywhere() || Nearest(a.Members, near.CircleOf(addr.Addr())) == a.Members || a.Reaches(name, addr, near)
}
