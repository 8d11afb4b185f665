package allow

import (
	"net/netip"
	"slices"
	"strings"
)

// DialsAnywhere reports whether the Body is the operator's own, so that its members may be looked for at any address.
func (a *Allowance) DialsAnywhere() bool {
	return a.Open || a.IsFirst() || slices.Contains(a.Network, Any)
}

// Dials reports whether the host may look for one of the Body's members at addr, which it has found under name.
func (a *Allowance) Dials(name string, addr netip.AddrPort, near Near) bool {
	places := Allowance{Network: slices.Concat(a.Network, a.Members)}
	// A member may well be in a neighbour's home, which the rule Public leaves out with this one.
	return a.DialsAnywhere() || near.isOutside(bare(addr.Addr()), networkBits) || places.Reaches(name, addr, near)
}

// Bars reports whether a member's address is private and allowed by no rule, without looking up its name.
// A name in the public DNS is judged only when it is dialled.
func (a *Allowance) Bars(addr string, near Near) bool {
	name, port, _ := splitRule(addr)
	ip, err := netip.ParseAddr(name)
	if err != nil && !isLocalName(name) {
		return false
	}
	return !a.Dials(name, netip.AddrPortFrom(ip, port), near)
}

// NoteMembers adds addresses to Members. Past a bound, the oldest go.
func (a *Allowance) NoteMembers(addrs ...string) {
	noted := append([]string{}, a.Members...)
	for _, addr := range addrs {
		// A Body chooses its members' addresses, and must not pass a wider rule for one.
		place, port, ok := splitRule(addr)
		if ok && port != 0 && place != Any && !strings.Contains(place, "/") && CheckRule(addr) == nil {
			noted = With(noted, addr)
		}
	}
	a.Members = noted[max(0, len(noted)-maxNoted):]
}
