package host

import (
	"net"
	"net/netip"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// A Body chooses its members' addresses. So that a later Body cannot have its host probe the operator's network, its members
// are dialled at a private address only if the operator has allowed that, or a member has called from there.

// mayDial reports whether the host may look for a Body's member at an address.
func (h *Host) mayDial(id ident.Body, name string, addr netip.AddrPort) bool {
	b := h.Body(id)
	return b != nil && !h.lab.bars(addr) && (b.Allowance().DialsAnywhere() ||
		slices.Contains(b.Allowance().Members, addr.String()) || b.Allowance().Dials(name, addr, ownNetworks()))
}

// othersAddrs lists where a Body's other members are said to be, and its relays.
func othersAddrs(v *view.View, self ident.Key) (addrs []string) {
	for _, member := range v.Members {
		if member.Key != self {
			addrs = append(addrs, member.Addrs...)
		}
	}
	for _, r := range relay.Of(v) {
		addrs = append(addrs, r.Addr)
	}
	return addrs
}

// noteOldMembers lets the Bodies of an older version's folder go on dialling their members where they are.
func (id *identity) noteOldMembers(memberships []membership) {
	for _, m := range memberships {
		p := id.resources(m.View.Body)
		if a, err := p.Allowance(); err == nil && a.Members == nil && !a.DialsAnywhere() {
			// A full disk must not stop the host, and the next start tries again.
			_ = p.Allow(func(a *allow.Allowance) error {
				a.NoteMembers(othersAddrs(m.View, id.key)...)
				return nil
			})
		}
	}
}

// noteMember lets the host dial a member where it has just proved its key, also after a restart.
func (l *MemberRun) noteMember(c *transport.Channel) {
	b, member := l.body, l.member.View().MemberByKey(c.Peer())
	if member == nil || c.Relayed() || b.Allowance().DialsAnywhere() {
		return
	}
	var fresh []string
	for _, addr := range member.Addrs {
		if _, port, err := net.SplitHostPort(addr); err == nil && !slices.Contains(b.Allowance().Members, net.JoinHostPort(c.IP(), port)) {
			fresh = append(fresh, net.JoinHostPort(c.IP(), port))
		}
	}
	if len(fresh) == 0 {
		return
	}
	(*env)(l).Go(func() {
		err := b.Resources().Allow(func(a *allow.Allowance) error {
			a.NoteMembers(fresh...)
			return nil
		})
		if err != nil {
			b.logger.Warn("cannot note where a member was met", "member", member.Name, "error", err)
		}
		b.readAllowance()
	}, func() {})
}
